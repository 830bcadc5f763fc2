// Text and elements. Strings reach the document only as text nodes and attribute values.

function formatScaled(value, base, units) {
  let index = 0;
  for (; value >= 999.5 && index < units.length - 1; index++) {
    value /= base;
  }
  return Number(value.toPrecision(3)) + units[index];
}

export const formatCount = (count) => count.toLocaleString("en");
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatShortCount = (count) => formatScaled(count, 1000, ["", "k", "M", "G"]);
export const formatPercent = (fraction) => `${Math.floor(fraction * 100)}%`;
export const formatBytes = (bytes) =>
  formatScaled(bytes, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
export const formatLatency = (nanoseconds) =>
  nanoseconds ? formatScaled(nanoseconds / 1000, 1000, [" µs", " ms", " s"]) : "–";

export function formatSeconds(seconds) {
  if (seconds < 120) {
    return `${Math.round(seconds)} s`;
  }
  if (seconds < 7200) {
    return `${Math.round(seconds / 60)} min`;
  }
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${Math.round(seconds / 86400)} days`;
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const createLegendEntry = (className, text) =>
  createElement("span", {}, createElement("i", { class: className }), text);

export const createLink = (kind, key, ...children) =>
  createElement("a", { href: `#${kind}/${encodeURIComponent(key)}` }, ...children);

export const createNote = (text) => createElement("p", { class: "note" }, text);
export const createServerLink = ({ id, host }) => createLink("server", id, `${id} · ${host}`);

export const createTerms = (valuesByName) => Object.entries(valuesByName).flatMap(([name, value]) =>
  [createElement("dt", {}, name), createElement("dd", {}, value)]);

// A narrow screen shows each cell beside its data-label, in place of the heading row.
export const createTableRows = (headings, rows) => [
  createElement("tr", {}, ...headings.map((text) => createElement("th", { scope: "col" }, text))),
  ...rows.map((cells) =>
    createElement("tr", {}, ...cells.map((cell, index) => createElement("td", { "data-label": headings[index] }, cell)))),
];

export const createTable = (headings, rows) => createElement("table", {}, ...createTableRows(headings, rows));

const getNodeKey = (node) => `${node.nodeName} ${node.getAttribute?.("href")}`;

function patchNode(node, source) {
  if (node instanceof Text) {
    node.data = source.data;
    return;
  }
  node.getAttributeNames().filter((name) => !source.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
  source.getAttributeNames().forEach((name) => node.setAttribute(name, source.getAttribute(name)));
  patchChildren(node, [...source.childNodes]);
}

function patchChildren(container, sources) {
  const nodes = [...container.childNodes];
  nodes.slice(sources.length).forEach((node) => node.remove());
  sources.forEach((source, index) => {
    const node = nodes[index];
    if (!node) {
      container.append(source);
    } else if (getNodeKey(node) !== getNodeKey(source)) {
      node.replaceWith(source);
    } else if (!node.isEqualNode(source)) {
      patchNode(node, source);
    }
  });
}

// Like replaceChildren, but it keeps the nodes that it can, and with them a selection or a click in
// progress. The keyboard focus follows a link that moves.
export function updateChildren(container, children) {
  const href = container.contains(document.activeElement) && document.activeElement.getAttribute("href");
  patchChildren(container, children);
  if (href && !container.contains(document.activeElement)) {
    container.querySelector(`[href="${CSS.escape(href)}"]`)?.focus({ preventScroll: true });
  }
}

export const updateText = (container, text) => updateChildren(container, [new Text(text)]);
