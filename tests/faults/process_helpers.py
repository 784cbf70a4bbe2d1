"""Observes and pauses processes, for any of the cluster classes."""

import contextlib
import os
import signal
import time
from collections.abc import Iterator
from pathlib import Path

STOP_TIMEOUT_SECONDS = 60


def is_process_alive(pid):
    try:
        return (
            Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1][0] != "Z"
            or len(os.listdir(f"/proc/{pid}/task")) > 1
        )
    except OSError:
        return False


def is_process_stopped(pid: int) -> bool:
    """Return whether no thread of `pid` can run. After SIGSTOP, each first ends its current system call."""
    states = set()
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):
            states.add(path.read_text().rpartition(") ")[2][:1])
    return states <= set("TtZX")


@contextlib.contextmanager
def pause_processes(*pids: int) -> Iterator[None]:
    """Keep all threads of `pids` stopped during the block."""
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
        while not all(map(is_process_stopped, pids)):
            assert time.monotonic() < deadline, f"processes {pids} run {STOP_TIMEOUT_SECONDS} s after SIGSTOP"
            time.sleep(0.001)
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
