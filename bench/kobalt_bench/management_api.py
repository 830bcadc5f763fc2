"""Floods the leading monitor's API over TLS, while simulated gateways renew their leases."""

import argparse
import asyncio
import collections
import itertools
import json
import re
import ssl
import time
import urllib.parse
from collections.abc import Iterator

from kobalt_bench.cluster import JsonObject, add_cluster_arguments, start_cluster
from kobalt_bench.control import BenchmarkError, exit_on_error
from kobalt_bench.scale.driver import start_driver
from kobalt_bench.units import GIB

CLUSTER_ARGUMENTS = ("--tls", "--disks", 1, "--sparse", "--gateways", 0)
API_PORT_OFFSET = 1000
ATTACHMENT_COUNT = 5000
GATEWAY_COUNT = 200
MAX_RENEWAL_MILLISECONDS = 40
ROW_FORMAT = "{:<15}{:>19}  {}"


def encode_request(token: str, method: str, body: str = "") -> bytes:
    return (
        f"{method} /v1/volumes HTTP/1.1\r\nHost: monitor\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Length: {len(body)}\r\n\r\n{body}"
    ).encode()


def generate_creations(token: str) -> Iterator[bytes]:
    for index in itertools.count():
        yield encode_request(token, "POST", json.dumps({"name": f"vm-{index}", "size_bytes": GIB}))


async def send_requests(
    api: JsonObject, requests: Iterator[bytes], options: argparse.Namespace
) -> collections.Counter[int]:
    """Returns the number of responses by status."""
    url = urllib.parse.urlsplit(api["url"])
    context = ssl.create_default_context(cafile=api["ca_file"])
    status_counts: collections.Counter[int] = collections.Counter()
    deadline = time.monotonic() + options.seconds

    async def run_connection() -> None:
        reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=context)
        for request in itertools.takewhile(lambda _: time.monotonic() < deadline, requests):
            writer.write(request)
            header = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.findall(rb"Content-Length: (\d+)", header)[0]))
            status_counts[int(header.split()[1])] += 1
        writer.close()

    await asyncio.gather(
        asyncio.sleep(options.seconds), *(run_connection() for _ in range(options.connections))
    )
    return status_counts


def run_benchmark(options: argparse.Namespace) -> None:
    with start_cluster(options, CLUSTER_ARGUMENTS) as cluster, start_driver(cluster) as driver:
        driver.run_command("create_volumes", volume_count=ATTACHMENT_COUNT, size_bytes=GIB)
        driver.run_command(
            "start_gateways", gateway_count=GATEWAY_COUNT, attachment_count=ATTACHMENT_COUNT
        )
        api = cluster.query_json("token", "create", "bench")
        host, port = cluster.get_status()["leader"].split(":")
        api["url"] = f"https://{host}:{int(port) + API_PORT_OFFSET}"
        loads: dict[str, Iterator[bytes]] = {
            "None": iter(()),
            "Creations": generate_creations(api["token"]),
            "Lists of 1,000": itertools.repeat(encode_request(api["token"], "GET")),
            "Invalid token": itertools.repeat(encode_request("invalid", "GET")),
        }
        expected_count = ATTACHMENT_COUNT
        print(ROW_FORMAT.format("Requests", "Longest renewal ms", "Responses per second"))
        for name, requests in list(loads.items()) * options.repeats:
            driver.run_command("take_catalog_statistics")
            start_time = time.monotonic()
            status_counts = asyncio.run(send_requests(api, requests, options))
            seconds = time.monotonic() - start_time
            statistics = driver.run_command("take_catalog_statistics")
            rates = (
                f"{count / seconds:.0f} of {status}" for status, count in status_counts.items()
            )
            milliseconds = 1000 * statistics["max_renewal_seconds"]
            verdict = "MISSED " if milliseconds > MAX_RENEWAL_MILLISECONDS else ""
            latency_text = f"{verdict}{milliseconds:.1f}"
            print(ROW_FORMAT.format(name, latency_text, ", ".join(rates)), flush=True)
            expected_count += status_counts[201]
        if (volume_count := cluster.get_status()["volume_count"]) != expected_count:
            raise BenchmarkError(f"volume_count={volume_count}, expected {expected_count}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    for name, default in {"connections": 128, "seconds": 5, "repeats": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help="(default: %(default)s)")
    with exit_on_error():
        run_benchmark(parser.parse_args())
