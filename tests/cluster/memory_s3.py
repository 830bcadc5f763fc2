"""An S3 server on loopback with one bucket in memory, whose requests a test can delay or fail."""

import contextlib
import http.server
import threading
import urllib.parse
from xml.sax.saxutils import escape


def make_s3_error(status, code):
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


def make_s3_listing(keys, next_token=None):
    contents = "".join(f"<Contents><Key>{escape(key)}</Key></Contents>" for key in keys)
    token = (
        f"<NextContinuationToken>{escape(next_token)}</NextContinuationToken>" if next_token else ""
    )
    truncation = f"<IsTruncated>{'true' if next_token else 'false'}</IsTruncated>"
    return 200, f"<ListBucketResult>{truncation}{token}{contents}</ListBucketResult>".encode()


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def handle_request(self):
        url = urllib.parse.urlsplit(self.path)
        key = url.path.removeprefix("/bucket").removeprefix("/")
        query = dict(urllib.parse.parse_qsl(url.query))
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        response = self.server.intercept_request(self.command, key, query)
        status, content = response or self.server.execute_request(self, key, query, body)
        with contextlib.suppress(OSError):
            self.send_response(status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

    do_GET = do_PUT = do_DELETE = handle_request  # noqa: N815


class MemoryS3(http.server.ThreadingHTTPServer):
    """`intercept_request(method, key, query)` may block, or return a status and a body."""

    request_queue_size = 128

    def __init__(self, directory):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.objects = {}
        self.lock = threading.Lock()
        self.has_conditional_writes = True
        self.intercept_request = lambda *_: None
        self.credentials_path = directory / "credentials"
        self.credentials_path.touch(mode=0o600)
        self.credentials_path.write_text(
            "[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"
        )
        self.options = (
            "--url=s3://bucket",
            f"--endpoint=http://127.0.0.1:{self.server_port}",
            f"--credentials-file={self.credentials_path}",
        )
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def execute_request(self, request, key, query, body):
        with self.lock:
            if request.command == "PUT":
                is_conditional = self.has_conditional_writes and "If-None-Match" in request.headers
                if is_conditional and key in self.objects:
                    return make_s3_error(412, "PreconditionFailed")
                self.objects[key] = body
                return 200, b""
            if request.command == "DELETE":
                self.objects.pop(key, None)
                return 204, b""
            if not key:
                return self.list_page(query)
            if key not in self.objects:
                return make_s3_error(404, "NoSuchKey")
            # HTTP allows a server to ignore a range.
            return 200, self.objects[key]

    def list_page(self, query):
        start_key = query.get("continuation-token", query.get("start-after", ""))
        keys = sorted(
            key for key in self.objects if key.startswith(query["prefix"]) and key > start_key
        )
        page = keys[: int(query["max-keys"])]
        return make_s3_listing(page, page[-1] if page != keys else None)

    @contextlib.contextmanager
    def delay_request(self, method, key_part):
        """Delays the first matching request. Yields a function that tells if it has arrived."""
        arrival, release = threading.Semaphore(), threading.Event()
        keys = []
        previous = self.intercept_request

        def intercept(request_method, key, query):
            if request_method == method and key_part in key and arrival.acquire(blocking=False):
                keys.append(key)
                release.wait()
            return previous(request_method, key, query)

        self.intercept_request = intercept
        try:
            yield lambda: bool(keys)
        finally:
            release.set()

    @contextlib.contextmanager
    def delay_requests(self, method, key_prefix=""):
        """Delays every matching request until the context ends. Yields the list of their keys."""
        keys, release = [], threading.Event()
        previous = self.intercept_request

        def intercept(request_method, key, query):
            if request_method == method and key.startswith(key_prefix) and not release.is_set():
                keys.append(key)
                release.wait()
            return previous(request_method, key, query)

        self.intercept_request = intercept
        try:
            yield keys
        finally:
            release.set()
