"""The end of the output of `make test` must suffice to diagnose a failure."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
VISIBLE_BYTES = 4096
FAILING_TEST = """
import json
import pytest

@pytest.mark.parametrize("index", range(40))
def test_job(tmp_path, index):
    events = [{"time": "2027-01-10T13:46:54.224Z", "level": "warning", "event": "disk_full", "message": "x" * 999}]
    (tmp_path / "worker-0.log").write_text("not JSON\\n[]\\n" + "\\n".join(map(json.dumps, events * 100)))
    raise AssertionError(f"job {index} is paused")
"""


def test_output_ends_with_the_first_failure_and_the_last_events(tmp_path: Path) -> None:
    shutil.copy(REPOSITORY_DIRECTORY / "conftest.py", tmp_path)
    (tmp_path / "test_failing.py").write_text(FAILING_TEST)
    (tmp_path / "build").mkdir()
    process = subprocess.run(
        [REPOSITORY_DIRECTORY / "scripts/run-test-phases.sh", f"{sys.executable} -m pytest -q", "test_failing.py"],
        cwd=tmp_path,
        env=os.environ | {"TMPDIR": str(tmp_path)},
        capture_output=True,
        text=True,
        check=False,
    )
    summary = process.stdout[-VISIBLE_BYTES:].partition("Failures, whose temporary files")[2]
    assert process.returncode == 1
    assert "40 failures in pytest" in summary
    assert "AssertionError: job 0 is paused\n  13:46:54.2 worker-0 disk_full message=xxx" in summary


def test_shortage_of_disk_space_is_named(tmp_path: Path) -> None:
    command = [REPOSITORY_DIRECTORY / "scripts/check-disk-space.sh", str(1 << 40), tmp_path]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert process.returncode == 1
    assert f"GiB are free at {tmp_path}" in process.stdout
    assert f"the tests need {1 << 40} GiB" in process.stderr
