"""Runs under `ulimit -v` and `ulimit -d`, which count memory that is mapped but never written."""

import json
import subprocess

import pytest

# A sanitizer maps terabytes.
pytestmark = pytest.mark.large


def run_with_limit(binary, job, option, limit_mib, *arguments):
    command = ["sh", "-c", f'ulimit {option} {limit_mib << 10} && exec "$0" run - --quiet "$@"', binary, *arguments]
    process = subprocess.run(command, input=json.dumps(job), capture_output=True, text=True, timeout=600)
    assert process.stdout, process.stderr
    return json.loads(process.stdout)


def build_job(cutoff, site_count):
    return {
        "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.025, "steps": 20},
        "observables": [{"quantity": "density", "site": [index, 4], "spin": "up"} for index in range(site_count)],
        "truncation": {"cutoff": cutoff},
    }


@pytest.mark.parametrize("option", ["-v", "-d"])
@pytest.mark.parametrize(("cutoff", "site_count"), [(5e-6, 1), (1e-4, 8)])
def test_job_that_fits_the_limit_gives_the_same_points(binary, run_job, option, cutoff, site_count):
    job = build_job(cutoff, site_count)
    result = run_with_limit(binary, job, option, 300)
    assert result["state"] == "succeeded"
    assert result["points"] == run_job(job)["points"]


def test_job_that_exceeds_the_limit_is_refused(binary):
    assert run_with_limit(binary, build_job(1e-8, 1), "-v", 200)["error"]["code"] == "capacity_exceeded"


def test_sweep_succeeds_without_room_for_the_stacks_of_all_threads(binary, run_job):
    """Bug 1661."""
    job = {
        "qubits": 2,
        "initial_states": ["00"],
        "circuit": {"gates": [{"pauli": "X0", "parameter": "a"}]},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "parameters": [{"a": index / 100} for index in range(64)],
        "truncation": {"cutoff": 0},
    }
    assert run_with_limit(binary, job, "-v", 200, "--threads", "64")["points"] == run_job(job)["points"]
