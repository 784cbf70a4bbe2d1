import json
import os
import subprocess
from pathlib import Path

import pytest

BINARY_PATH = os.environ.get("PAULIMESH_BINARY", Path(__file__).resolve().parents[2] / "build/bin/paulimesh")


@pytest.fixture
def binary_path():
    return BINARY_PATH


@pytest.fixture
def run_job_text(tmp_path):
    """Return a function that saves a job file in tmp_path, runs it, and returns the completed process."""

    def run_text(text):
        path = tmp_path / "job.json"
        path.write_bytes(text.encode())
        command = [BINARY_PATH, "run", path, "--threads", "1", "--json"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    return run_text


@pytest.fixture
def compute_points(run_job_text):
    """Return a function that runs a job, by default at cutoff 0, and returns the result's points."""

    def compute(**fields):
        process = run_job_text(json.dumps({"truncation": {"cutoff": 0}} | fields))
        assert process.returncode == 0, process.stderr
        return json.loads(process.stdout)["points"]

    return compute
