"""Print once a second, as JSON, the processor seconds that this machine and its paulimesh workers have used."""

import contextlib
import json
import os
import time
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


def read_machine_seconds() -> float:
    user, nice, system, _, _, interrupt, soft_interrupt = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + interrupt + soft_interrupt) / TICKS_PER_SECOND


def read_worker_seconds() -> dict[str, float]:
    """Return the processor seconds of each worker process, by process id."""
    seconds = {}
    for directory in Path("/proc").glob("[0-9]*"):
        # The process may end between the listing and the reads.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            program, *arguments = (directory / "cmdline").read_bytes().split(b"\0")
            if program.endswith(b"paulimesh") and arguments[:1] == [b"worker"]:
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                seconds[directory.name] = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return seconds


def main() -> None:
    worker_seconds: dict[str, float] = {}
    while True:
        worker_seconds |= read_worker_seconds()
        sample = {"time": time.time(), "machine": read_machine_seconds(), "workers": sum(worker_seconds.values())}
        print(json.dumps(sample), flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
