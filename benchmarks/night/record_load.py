"""Print once a second, as JSON, the processor seconds and the memory of this machine and its paulimesh workers."""

import contextlib
import json
import os
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_machine_seconds() -> float:
    user, nice, system, _, _, interrupt, soft_interrupt = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND


def read_machine_memory() -> dict[str, int]:
    lines = (Path("/proc/meminfo").read_text() + Path("/proc/vmstat").read_text()).splitlines()
    values = {line.split()[0]: int(line.split()[1]) for line in lines}
    labels = {"available_bytes": "MemAvailable:", "free_bytes": "MemFree:", "dirty_bytes": "Dirty:"}
    return {field: 1024 * values[label] for field, label in labels.items()} | {"oom_kill_count": values["oom_kill"]}


def read_worker_usage() -> tuple[dict[str, float], int]:
    """Return the processor seconds of each worker process by process id, and the resident bytes of all."""
    seconds = {}
    resident_bytes = 0
    for directory in Path("/proc").glob("[0-9]*"):
        # The process may end between the listing and the reads.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            program, *arguments = (directory / "cmdline").read_bytes().split(b"\0")
            if program.endswith(b"paulimesh") and arguments[:1] == [b"worker"]:
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                seconds[directory.name] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
                resident_bytes += int(fields[21]) * os.sysconf("SC_PAGESIZE")
    return seconds, resident_bytes


def main() -> None:
    worker_seconds: dict[str, float] = {}
    while True:
        seconds, resident_bytes = read_worker_usage()
        worker_seconds |= seconds
        sample = {"time": time.time(), "machine": read_machine_seconds(), "workers": sum(worker_seconds.values())}
        print(json.dumps(sample | {"worker_resident_bytes": resident_bytes} | read_machine_memory()), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
