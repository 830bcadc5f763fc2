"""A client of the management API that checks every response against the OpenAPI description."""

import contextlib
import http.client
import json
import re
import ssl
import urllib.parse

import jsonschema
from dev_cluster import REPOSITORY_DIRECTORY, TIMEOUT_SECONDS

DESCRIPTION_TEXT = (REPOSITORY_DIRECTORY / "src/api/openapi.json").read_text()
SEQUENCE_HEADER = "Kobalt-Sequence"


def convert_nullable(node):
    """`nullable` is the only keyword of the description that JSON Schema lacks."""
    return node | {"type": [node["type"], "null"]} if node.get("nullable") else node


DESCRIPTION = json.loads(DESCRIPTION_TEXT, object_hook=convert_nullable)


def find_operation(method, path):
    for pattern, operations in DESCRIPTION["paths"].items():
        if re.fullmatch(re.sub("{.*?}", "[^/]*", pattern), path.partition("?")[0]):
            return operations.get(method.lower())
    return None


def is_destructive(method, path, body):
    parameters = (find_operation(method, path) or {}).get("parameters", [])
    names = {parameter.get("$ref", "").rpartition("/")[2] for parameter in parameters}
    is_forced = isinstance(body, dict) and body.get("force")
    return "sequence" in names or ("sequence_if_forced" in names and is_forced)


def validate_response(operation, response):
    resolver = jsonschema.RefResolver.from_schema(DESCRIPTION)
    described = DESCRIPTION["components"]["responses"]["Error"]
    if operation:
        responses = operation["responses"]
        key = str(response.status) if response.status < 400 else "default"
        described = resolver.resolve(responses[key]["$ref"])[1]
    schema = described["content"][response.headers["Content-Type"]]["schema"]
    jsonschema.Draft4Validator(schema, resolver=resolver).validate(response.json)
    assert "Link" not in response.headers or "Link" in described["headers"]


class ApiClient:
    def __init__(self, cluster, name="panel", *options):
        self.settings = cluster.query_json("token", "create", name, *options)
        self.url = self.settings["url"]
        self.headers = {"Authorization": f"Bearer {self.settings['token']}"}
        self.successful_operation_ids = set()
        self.verify_flags = ssl.VERIFY_DEFAULT
        self._first_sequences = {}

    def open_connection(self):
        address = urllib.parse.urlsplit(self.url).netloc
        if not self.settings["ca_file"]:
            return http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
        context = ssl.create_default_context(cafile=self.settings["ca_file"])
        context.verify_flags |= self.verify_flags
        return http.client.HTTPSConnection(address, timeout=TIMEOUT_SECONDS, context=context)

    def fetch_sequence(self):
        return self.send_request("GET", "/v1/volumes/absent").headers[SEQUENCE_HEADER]

    def build_headers(self, method, path, body=None, headers=None):
        """Omits a header of None.

        A destructive request gets the current sequence, and its repetition that of the first copy.
        """
        headers = self.headers | (headers or {})
        if SEQUENCE_HEADER not in headers and is_destructive(method, path, body):
            key = headers.get("Idempotency-Key")
            identity = (method, path, repr(body), key)
            if key is None or identity not in self._first_sequences:
                self._first_sequences[identity] = self.fetch_sequence()
            headers[SEQUENCE_HEADER] = self._first_sequences[identity]
        return {name: value for name, value in headers.items() if value is not None}

    def start_request(self, method, path, body=None, headers=None):
        """Returns the connection. A `body` of bytes is sent as it is."""
        headers = self.build_headers(method, path, body, headers)
        connection = self.open_connection()
        text = body if body is None or isinstance(body, bytes) else json.dumps(body)
        connection.request(method, path, text, headers)
        return connection

    def send_request(self, method, path, body=None, headers=None):
        """Returns the response, with its body as the attribute `json`."""
        with contextlib.closing(self.start_request(method, path, body, headers)) as connection:
            response = connection.getresponse()
            response.json = json.load(response)
        operation = find_operation(method, path)
        validate_response(operation, response)
        if response.status < 400:
            self.successful_operation_ids.add(operation["operationId"])
        return response

    def run_request(self, method, path, **body):
        """Returns the body of a response that must be successful."""
        response = self.send_request(method, path, body or None)
        assert response.status < 400, response.json
        return response.json

    def run_refused(self, method, path, body=None, headers=None):
        """Returns the status and the error's code."""
        response = self.send_request(method, path, body, headers)
        return response.status, response.json["error"]["code"]

    def list_pages(self, path):
        pages = []
        while path:
            response = self.send_request("GET", path)
            assert response.status == 200, response.json
            pages.append(response.json)
            link = response.headers["Link"]
            path = link and re.fullmatch('<(.*)>; rel="next"', link)[1]
        return pages

    def list_names(self, path):
        return [item["name"] for page in self.list_pages(path) for item in page]
