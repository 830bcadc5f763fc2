const REQUEST_TIMEOUT_MILLISECONDS = 7000;

// Returns the document, or an object whose `failure` is a sentence for the reader.
export async function fetchDocument(path) {
  try {
    // A relative URL would inherit the page's credentials, which fetch refuses.
    const url = new URL(path, location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
    if (response.status === 401) {
      return { failure: "The token is no longer valid." };
    }
    const data = await response.json();
    return data.error ? { ...data, failure: "No leading monitor answers; run kobalt status for the reason." } : data;
  } catch {
    return { failure: "This monitor does not answer." };
  }
}
