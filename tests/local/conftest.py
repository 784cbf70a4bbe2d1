import json
import os
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
# It only ends a command that hangs. ThreadSanitizer can slow a job of 5 s to 500 s.
HANG_SECONDS = 1800


@pytest.fixture(scope="session")
def binary():
    return os.environ.get("PAULIMESH_BINARY", str(REPOSITORY / "build/bin/paulimesh"))


@pytest.fixture(scope="session")
def run_command(binary):
    """Return a function that runs paulimesh with `job` on standard input and checks the exit code."""

    def run(*arguments, job=None, exit_code=0):
        command = [binary, *map(str, arguments)]
        process = subprocess.run(command, input=json.dumps(job), capture_output=True, text=True, timeout=HANG_SECONDS)
        assert process.returncode == exit_code, process.stderr
        return process

    return run


@pytest.fixture(scope="session")
def run_job(run_command):
    """Return a function that gives the JSON output of a subcommand for `job`."""

    def run(job, *arguments, subcommand="run", threads=2, exit_code=0):
        process = run_command(subcommand, "-", "--threads", threads, *arguments, job=job, exit_code=exit_code)
        return json.loads(process.stdout)

    return run


@pytest.fixture
def build_hubbard_job():
    """Return a function that builds a 4x4 Hubbard job with one sweep in each repetition of five layers."""

    def build(step_count=6, cutoff=1e-3):
        return {
            "model": {"type": "hubbard", "size": [4, 4], "interaction": 4, "time_step": 0.1, "steps": step_count},
            "observable": [{"pauli": "Z5", "coefficient": 1}],
            "truncation": {"cutoff": cutoff},
        }

    return build
