"""Files with one JSON object per line, which stay readable if their writer is killed."""

import json
import lzma
from pathlib import Path

from kobalt_bench.cluster import JsonObject


def append_record(path: Path, record: JsonObject) -> None:
    with path.open("a") as file:
        print(json.dumps(record, separators=(",", ":")), file=file)


def read_records(path: Path) -> list[JsonObject]:
    """Also reads a copy with the suffix .xz. Returns no records if neither file exists."""
    compressed_path = path.with_name(path.name + ".xz")
    if compressed_path.exists():
        data = lzma.decompress(compressed_path.read_bytes())
    else:
        data = path.read_bytes() if path.exists() else b""
    return [json.loads(line) for line in data.split(b"\n")[:-1]]
