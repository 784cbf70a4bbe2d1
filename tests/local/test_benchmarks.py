import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.workloads import WIDE_WORKLOADS, build_job, list_check_failures


@pytest.mark.parametrize("name", ["hubbard_2x2", pytest.param("hubbard_coarse", marks=pytest.mark.large)])
def test_check_values_hold(run_job, name):
    assert list_check_failures(name, run_job(build_job(name))) == []


def test_checks_detect_a_wrong_value_and_excess_truncation():
    result = {"points": [{"values": [[-0.25] * 80]}], "statistics": {"peak_term_count": 500_000}}
    assert len(list_check_failures("hubbard_coarse", result)) == 2


@pytest.mark.large
@pytest.mark.parametrize("name", WIDE_WORKLOADS)
def test_wide_workload_runs_at_a_coarse_cutoff(run_job, name):
    job = build_job(name, cutoff=2e-3)
    if "parameters" in job:
        del job["parameters"][3:]
    result = run_job(job)
    assert result["state"] == "succeeded"
    assert result["statistics"]["branch_count"] > 0


def test_compiled_hubbard_circuit_equals_its_rotations(run_job):
    jobs = [build_job("hubbard_compiled", 1e-9, is_for_peer=is_for_peer) for is_for_peer in (False, True)]
    for job in jobs:
        job["circuit"]["repeat"] = 2
    compiled_values, rotation_values = (run_job(job)["points"][0]["values"][0] for job in jobs)
    assert compiled_values == pytest.approx(rotation_values, abs=1e-8)


def test_driver_prints_a_table_row(binary):
    arguments = ["hubbard_2x2", "--no-peer", "--repeats=2", f"--binary={binary}", f"--baseline={binary}"]
    table = subprocess.check_output(
        [sys.executable, "-m", "benchmarks.compare", *arguments], cwd=Path(__file__).parents[2], text=True
    )
    header, _, row = (line.strip("| ").split(" | ") for line in table.splitlines()[-3:])
    cells = dict(zip(header, row, strict=True))
    assert (cells["workload"], cells["checks"]) == ("`hubbard_2x2`", "passed")
