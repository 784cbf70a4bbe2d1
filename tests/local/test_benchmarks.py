import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.night.jobs import list_job_paths, write_batch
from benchmarks.night.measure import check_results
from benchmarks.workloads import HUBBARD_WORKLOADS, WIDE_WORKLOADS, build_job, list_check_failures


@pytest.mark.parametrize("name", ["hubbard_2x2", pytest.param("hubbard_coarse", marks=pytest.mark.large)])
def test_check_values_hold(run_job, name):
    assert list_check_failures(name, run_job(build_job(name))) == []


def test_checks_detect_a_wrong_value_and_excess_truncation():
    result = {"points": [{"values": [[-0.25] * 80]}], "statistics": {"peak_term_count": 500_000}}
    assert len(list_check_failures("hubbard_coarse", result)) == 2


@pytest.mark.large
@pytest.mark.parametrize("name", WIDE_WORKLOADS | HUBBARD_WORKLOADS)
def test_wide_workload_runs_at_a_coarse_cutoff(run_job, name):
    job = build_job(name, cutoff=1e-3 if name in HUBBARD_WORKLOADS else 2e-3)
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


def test_night_batch_is_seeded_and_three_users_submit_half(tmp_path):
    contents = []
    for name in ("first", "second"):
        write_batch(tmp_path / name, seed=3, scale=0.01)
        contents.append([path.read_text() for path in list_job_paths(tmp_path / name)])
    assert contents[0] == contents[1]
    job_counts = sorted(len(list(directory.iterdir())) for directory in (tmp_path / "first/jobs").iterdir())
    assert (len(job_counts), sum(job_counts), sum(job_counts[-3:])) == (40, 300, 150)


def test_night_benchmark_rejects_other_points():
    references = {"job": {"result": {"points": [0.0]}}}
    assert len(check_results([{"output": '{"name": "job", "points": [0.0]}'}], references)) == 1
    with pytest.raises(RuntimeError, match="differ"):
        check_results([{"output": '{"name": "job", "points": [-0.0]}'}], references)
