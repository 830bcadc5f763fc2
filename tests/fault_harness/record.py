"""The record of a run: one JSON array per line, holding an event's type name and its fields.

Times are CLOCK_MONOTONIC nanoseconds, so all events of one file come from one machine.
"""

import itertools
import json
import threading
import time
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple, cast, get_args

SECTOR_BYTES = 512
SECTORS_PER_BLOCK = 8
SECTORS_PER_CHUNK = 8192

# The content of a sector is the positive id of the write that stored it, or one of these.
ZEROS = 0
GARBAGE = -1
# Many writes share these ids, whose data is the same at every address.
REPEATED_IDS = (2**62 + 1, 2**62 + 2)

# The `error` of a request whose connection closed before the reply.
DISCONNECTED = "disconnected"
# The `attachment` of every read of a snapshot.
SNAPSHOT_ATTACHMENT = 0


class Promise(StrEnum):
    """The properties that a record is checked against. See docs/reference/guarantees.md."""

    INTEGRITY = "integrity"
    LINEARIZABILITY = "linearizability"
    FENCING = "fencing"
    SNAPSHOTS = "snapshots"
    CATALOG = "catalog"
    LIMITS = "limits"
    NO_ERRORS = "no_errors"
    AVAILABILITY = "availability"
    CONVERGENCE = "convergence"
    NO_CRASHES = "no_crashes"


class Command(StrEnum):
    READ = "read"
    WRITE = "write"
    TRIM = "trim"
    WRITE_ZEROES = "write_zeroes"
    # Recorded once for each range that the reply reports as zeros, as if that range had been read.
    BLOCK_STATUS = "block_status"


WRITE_COMMANDS = frozenset({Command.WRITE, Command.TRIM, Command.WRITE_ZEROES})


def encode_runs(sectors: Iterable[int]) -> list[tuple[int, int]]:
    """Returns the (content, sector count) of each run of equal sectors."""
    return [(content, len(list(run))) for content, run in itertools.groupby(sectors)]


class Extent(NamedTuple):
    first_sector: int
    sector_count: int

    def get_first_block_index(self) -> int:
        return self.first_sector // SECTORS_PER_BLOCK

    def get_chunk_indexes(self) -> range:
        last_sector = self.first_sector + self.sector_count - 1
        return range(self.first_sector // SECTORS_PER_CHUNK, last_sector // SECTORS_PER_CHUNK + 1)


class Request(NamedTuple):
    """One NBD request and its reply.

    `history` names a snapshot, or a volume between two rollbacks. `attachment` increases with each
    attach of the volume, and `session` with each reconnection. The two gateways of a migration
    share one `attachment` while they run concurrently. `content` is the run-length encoded
    (content, sector count) of what was written or returned. `error` is empty on success.
    """

    history: str
    attachment: int
    gateway: str
    session: int
    command: str
    first_sector: int
    sector_count: int
    start_ns: int
    end_ns: int
    error: str
    content: list[tuple[int, int]]

    def is_write(self) -> bool:
        return self.command in WRITE_COMMANDS

    def get_extent(self) -> Extent:
        return Extent(self.first_sector, self.sector_count)

    def expand_content(self) -> list[int]:
        """Returns the content of each sector."""
        sectors: list[int] = []
        for value, count in self.content:
            sectors += [value] * count
        return sectors


class Fence(NamedTuple):
    """A forced attach that ended `attachment`, from its first attempt to its success."""

    history: str
    attachment: int
    start_ns: int
    end_ns: int


class Snapshot(NamedTuple):
    """The creation of the snapshot `name` of `history`, from its first attempt to its success.

    `attachment` is that of the holder at the time.
    """

    name: str
    history: str
    attachment: int
    start_ns: int
    end_ns: int


class Deletion(NamedTuple):
    """The first attempt to delete `snapshot`, from which on its readers may get errors."""

    snapshot: str
    start_ns: int


class Origin(NamedTuple):
    """A clone or a rollback: `history` starts with the content of `snapshot` instead of zeros."""

    history: str
    snapshot: str


class Limit(NamedTuple):
    """A period in which `history` had these limits per second. 0 means no limit."""

    history: str
    iops: int
    bandwidth_bytes: int
    start_ns: int
    end_ns: int


class Observation(NamedTuple):
    """The outcome of a check that needs the running cluster."""

    promise: str
    is_kept: bool
    description: str


class Note(NamedTuple):
    """A fault or a command. `utc_time` relates the record to the daemons' logs."""

    time_ns: int
    utc_time: str
    description: str


Event = Request | Fence | Snapshot | Deletion | Origin | Limit | Observation | Note
EVENT_TYPES = {event_type.__name__: event_type for event_type in get_args(Event)}


class RecordWriter:
    """Appends events to a file. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)
        self._lock = threading.Lock()

    def write_event(self, event: Event) -> None:
        line = json.dumps([type(event).__name__, *event], separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def write_note(self, description: str) -> None:
        utc_time = datetime.now(UTC).time().isoformat("milliseconds")
        self.write_event(Note(time.monotonic_ns(), utc_time, description))


def parse_event(line: str) -> Event:
    type_name, *fields = json.loads(line)
    return cast(Event, EVENT_TYPES[type_name](*fields))


def read_events(path: Path) -> Iterator[Event]:
    with path.open() as file:
        yield from map(parse_event, file)
