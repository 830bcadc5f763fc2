"""Stands in for Neutron, which Nova queries even for a server without a network."""

import http.server
import json

PORT = 9696
VERSION = {
    "id": "v2.0",
    "status": "CURRENT",
    "links": [{"rel": "self", "href": f"http://127.0.0.1:{PORT}/v2.0/"}],
}


def build_response(path):
    """Every list is empty."""
    if path.startswith("/v2.0/quotas/"):
        return {"quota": {"port": -1}}
    resource = path.partition("?")[0].rpartition("/")[2].replace("-", "_")
    return {resource: []} if resource else {"versions": [VERSION]}


class RequestHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(build_response(self.path)).encode())


if __name__ == "__main__":
    http.server.ThreadingHTTPServer(("127.0.0.1", PORT), RequestHandler).serve_forever()
