"""The CPU time, memory and descriptors that processes use."""

import contextlib
import os
import resource
from pathlib import Path


def parse_cpu_seconds(stat_path: Path) -> float:
    fields = stat_path.read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_cpu_seconds(*pids: int) -> float:
    """Returns the user and system time of all threads of the processes."""
    return sum(parse_cpu_seconds(Path(f"/proc/{pid}/stat")) for pid in pids)


def read_main_thread_cpu_seconds(pid: int) -> float:
    return parse_cpu_seconds(Path(f"/proc/{pid}/task/{pid}/stat"))


def read_thread_cpu_seconds(*pids: int) -> dict[int, float]:
    """Returns the CPU time of each thread of the processes, by thread id."""
    seconds = {}
    for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").iterdir()):
        # A background thread may have exited.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            seconds[int(path.name)] = parse_cpu_seconds(path / "stat")
    return seconds


def read_child_cpu_seconds() -> float:
    """Returns the CPU time of the child processes that have exited."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def read_resident_bytes(pid: int) -> int:
    """Includes the pages that the process shares with others."""
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def read_private_bytes(pid: int) -> int:
    """Excludes mapped files, such as the program and its libraries."""
    _, resident, shared, *_ = Path(f"/proc/{pid}/statm").read_text().split()
    return (int(resident) - int(shared)) * os.sysconf("SC_PAGE_SIZE")


def count_descriptors(pid: int) -> int:
    return len(list(Path(f"/proc/{pid}/fd").iterdir()))
