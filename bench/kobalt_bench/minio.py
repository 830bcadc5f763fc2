"""A MinIO server on loopback, with one bucket. `install_minio` in scripts/common.sh provides it."""

import os
import re
import secrets
import socket
import subprocess
import time
from pathlib import Path

BUCKET = "backups"
ACCESS_KEY = "kobalt"
PROGRAM_PATH = Path(__file__).resolve().parents[2] / "build/minio/bin/minio"
START_TIMEOUT_SECONDS = 120


class MinioServer:
    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.directory = directory
        self.secret_key = secrets.token_hex(16)
        self.credentials_path = directory / "credentials"
        self.credentials_path.touch(mode=0o600)
        self.credentials_path.write_text(
            f"[default]\naws_access_key_id = {ACCESS_KEY}\n"
            f"aws_secret_access_key = {self.secret_key}\n"
        )
        # With an address of its own, the port stays free while the server is stopped.
        host = f"127.{secrets.randbelow(250) + 1}.{secrets.randbelow(250)}.9"
        with socket.create_server((host, 0)) as listener:
            self.address = f"{host}:{listener.getsockname()[1]}"

    def __enter__(self) -> "MinioServer":
        self.start_server()
        self.send_request("", "--request", "PUT")
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_server()

    def start_server(self) -> None:
        environment = os.environ | {
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": self.secret_key,
        }
        options = ["--address", self.address, "--certs-dir", "certificates"]
        with (self.directory / "minio.log").open("a") as log:
            self.process = subprocess.Popen(
                [str(PROGRAM_PATH), "server", *options, "data"],
                cwd=self.directory,
                env=environment,
                stdout=log,
                stderr=log,
            )
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        probe = ["curl", "--silent", "--fail", f"http://{self.address}/minio/health/cluster"]
        while subprocess.run(probe, stdout=subprocess.DEVNULL, check=False).returncode != 0:
            if self.process.poll() is not None or time.monotonic() > deadline:
                self.stop_server()
                raise RuntimeError(f"MinIO has not started; see {self.directory}/minio.log")
            time.sleep(0.05)

    def stop_server(self) -> None:
        self.process.kill()
        self.process.wait()

    def send_request(self, resource: str, *curl_options: str) -> str:
        """`resource` follows the bucket, and may have curl's ranges."""
        signature = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user"]
        signature += [f"{ACCESS_KEY}:{self.secret_key}"]
        signature += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        url = f"http://{self.address}/{BUCKET}{resource}"
        command = ["curl", "--no-progress-meter", "--fail", *signature, *curl_options, url]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def list_keys(self) -> list[str]:
        """Returns the first 1,000."""
        return re.findall("<Key>(.*?)</Key>", self.send_request("?list-type=2"))

    def list_target_options(self, prefix: str) -> list[str]:
        """Returns the options of `kobalt backup target add`, except for the key file."""
        return [
            f"--url=s3://{BUCKET}/{prefix}",
            f"--endpoint=http://{self.address}",
            f"--credentials-file={self.credentials_path}",
        ]
