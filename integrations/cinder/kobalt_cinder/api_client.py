"""A client of Kobalt's management API (docs/integrate/api.md)."""

import json
import time
import uuid
from dataclasses import dataclass
from http import HTTPStatus
from pathlib import Path
from typing import Any

import requests
from cinder import exception

CONNECT_TIMEOUT_SECONDS = 3
# A monitor that has stopped does not close its connections. A repetition continues a longer change.
RESPONSE_TIMEOUT_SECONDS = 20
RETRY_DELAY_SECONDS = 0.5
TRANSIENT_STATUSES = (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)
SEQUENCE_HEADER = "Kobalt-Sequence"


class ApiError(exception.VolumeBackendAPIException):  # type: ignore[misc]
    """`error_code` is the API's, or "unavailable" after a timeout."""

    def __init__(self, description: str, error_code: str, http_status: int | None = None) -> None:
        super().__init__(data=description)
        self.error_code = error_code
        self.http_status = http_status


@dataclass(frozen=True)
class Response:
    body: Any
    sequence: str | None


class ApiClient:
    def __init__(self, settings_path: Path, timeout_seconds: float) -> None:
        """`settings_path` has the output of `kobalt token create NAME --json`."""
        try:
            settings = json.loads(settings_path.read_text())
            self._urls: list[str] = settings["urls"] or [settings["url"]]
            self._token: str = settings["token"]
            self._ca_file: str | None = settings["ca_file"]
        except (OSError, ValueError, KeyError, TypeError) as error:
            raise exception.InvalidInput(
                reason=f"{settings_path} must have the output of "
                f"`kobalt token create NAME --json`: {type(error).__name__}: {error}"
            ) from None
        if self._ca_file and not Path(self._ca_file).is_file():
            raise exception.InvalidInput(
                reason=f"{settings_path} names ca_file={self._ca_file}, which does not exist"
            )
        self.timeout_seconds = timeout_seconds
        self._url_index = 0

    def send_request(
        self,
        method: str,
        path: str,
        body: dict[str, Any] | None = None,
        sequence: str | None = None,
        timeout_seconds: float | None = None,
    ) -> Response:
        """Repeats the request on each monitor in turn. Its key makes it take effect once."""
        headers = {"Authorization": f"Bearer {self._token}"}
        if method != "GET":
            headers["Idempotency-Key"] = str(uuid.uuid4())
        if sequence is not None:
            headers[SEQUENCE_HEADER] = sequence
        deadline = time.monotonic() + (timeout_seconds or self.timeout_seconds)
        url_index = self._url_index
        while True:
            try:
                response = self._send_attempt(method, self._urls[url_index] + path, body, headers)
            except ApiError as error:
                is_transient = error.http_status in (None, *TRANSIENT_STATUSES)
                if not is_transient or time.monotonic() >= deadline:
                    raise
            else:
                self._url_index = url_index
                return response
            url_index = (url_index + 1) % len(self._urls)
            time.sleep(RETRY_DELAY_SECONDS)

    def change_volume(
        self,
        volume_name: str,
        method: str,
        subpath: str,
        body: dict[str, Any] | None = None,
        timeout_seconds: float | None = None,
    ) -> Response:
        """Sends a destructive request, which needs a current sequence.

        Cinder never reuses a name, so the request still applies after another change of the volume.
        """
        deadline = time.monotonic() + self.timeout_seconds
        while True:
            sequence = self.send_request(
                "GET", f"/v1/volumes?prefix={volume_name}&limit=1"
            ).sequence
            try:
                path = f"/v1/volumes/{volume_name}{subpath}"
                return self.send_request(method, path, body, sequence, timeout_seconds)
            except ApiError as error:
                is_outdated = error.http_status == HTTPStatus.PRECONDITION_FAILED
                if not is_outdated or time.monotonic() >= deadline:
                    raise

    def _send_attempt(
        self, method: str, url: str, body: dict[str, Any] | None, headers: dict[str, str]
    ) -> Response:
        try:
            with requests.Session() as session:
                # The token must not reach a proxy that the environment names.
                session.trust_env = False
                response = session.request(
                    method,
                    url,
                    json=body,
                    headers=headers,
                    verify=self._ca_file or True,
                    timeout=(CONNECT_TIMEOUT_SECONDS, RESPONSE_TIMEOUT_SECONDS),
                    allow_redirects=False,
                )
            content = response.json()
        except (requests.RequestException, ValueError) as error:
            raise ApiError(f"{method} {url}: {error}", "unavailable") from None
        if not response.ok:
            details = content["error"]
            raise ApiError(
                f"{method} {url}: {details['message']}", details["code"], response.status_code
            )
        return Response(content, response.headers.get(SEQUENCE_HEADER))
