"""Settings for all pytest directories, and the summaries of failures that `make test` prints last."""

import contextlib
import itertools
import json
import os
import shutil
import time
from collections.abc import Generator, Iterable, Iterator
from pathlib import Path

import pytest

SUMMARY_DIRECTORY_VARIABLE = "PAULIMESH_FAILURE_SUMMARY_DIRECTORY"
MESSAGE_LENGTH = 900
EVENT_COUNT = 12
EVENT_LENGTH = 150
LOG_TAIL_BYTES = 1 << 16


def pytest_configure(config):
    # A session is a scheduler autogroup, and each daemon has one. In that of make, the commands of all tests would
    # share the weight of one daemon (journal/ci-steadiness.md).
    if hasattr(config, "workerinput"):
        os.setsid()


def read_last_events(log_path: Path) -> Iterator[tuple[str, str, str, str]]:
    """Yield (time, daemon, event, other fields) from the last LOG_TAIL_BYTES of `log_path`."""
    try:
        with log_path.open("rb") as file:
            file.seek(max(0, log_path.stat().st_size - LOG_TAIL_BYTES))
            lines = file.read().splitlines()
    except OSError:  # Tests damage the disks that hold logs.
        return
    for line in lines:
        try:
            fields = json.loads(line)
            event_time, event, _ = fields.pop("time"), fields.pop("event"), fields.pop("level")
        except (AttributeError, KeyError, TypeError, ValueError):  # A line of etcd, or an incomplete one.
            continue
        if event != "phases_timed":
            yield event_time, log_path.stem, event, " ".join(f"{name}={value}" for name, value in fields.items())


def format_last_events(directories: Iterable[Path]) -> list[str]:
    """Return a line for each of the last EVENT_COUNT events below `directories`, newest first and without repeats."""
    paths = {
        Path(parent, name)
        for directory in directories
        for parent, _, names in os.walk(directory)
        for name in names
        if name.endswith(".log")
    }
    lines: dict[tuple[str, str], str] = {}
    for event_time, daemon, event, details in sorted(itertools.chain(*map(read_last_events, paths)), reverse=True):
        lines.setdefault((daemon, event), f"  {event_time[11:21]} {daemon} {event} {details}"[:EVENT_LENGTH])
    return list(lines.values())[:EVENT_COUNT]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed and (summary_directory := os.environ.get(SUMMARY_DIRECTORY_VARIABLE)):
        crash = getattr(report.longrepr, "reprcrash", None)
        message = f"{Path(crash.path).name}:{crash.lineno}: {crash.message}" if crash else str(report.longrepr)
        fixtures = getattr(item, "funcargs", None) or {}
        directories = [fixtures.get("tmp_path"), getattr(fixtures.get("shared_cluster"), "directory", None)]
        lines = [
            f"== {item.nodeid}, at {time.strftime('%H:%M:%S', time.gmtime())} after {report.duration:.0f} s, with "
            f"{shutil.disk_usage(summary_directory).free >> 20} MiB of free disk",
            " ".join(message.split())[:MESSAGE_LENGTH],
            *format_last_events(filter(None, directories)),
        ]
        with contextlib.suppress(OSError):  # The disk may be full.
            Path(summary_directory, f"{time.time_ns()}-{os.getpid()}").write_text("\n".join(lines), errors="replace")
    return report
