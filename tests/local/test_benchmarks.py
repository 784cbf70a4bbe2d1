import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.night.families import FAMILIES
from benchmarks.night.jobs import list_job_paths, write_batch
from benchmarks.night.measure import hash_points
from benchmarks.night.report import count_identical_results, summarize_load, summarize_values
from benchmarks.workloads import HUBBARD_WORKLOADS, WIDE_WORKLOADS, build_job, list_check_failures


@pytest.mark.parametrize("name", ["hubbard_2x2", pytest.param("hubbard_coarse", marks=pytest.mark.large)])
def test_check_values_hold(run_job, name):
    assert list_check_failures(name, run_job(build_job(name))) == []


@pytest.mark.large
@pytest.mark.parametrize("name", ["hubbard_sweep", "hubbard_sweep_6x6"])
def test_sweep_checks_hold_and_detect_another_digest(run_job, name):
    result = run_job(build_job(name))
    assert list_check_failures(name, result) == []
    result["points"][0]["operator_digest"] = "0" * 32
    assert len(list_check_failures(name, result)) == 1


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


@pytest.mark.large
@pytest.mark.parametrize("name", FAMILIES)
def test_night_family_has_about_the_requested_term_count(run_job, name):
    family = FAMILIES[name]
    job = family.build_job(random.Random(0)) | {"truncation": {"cutoff": family.compute_cutoff(2e5)}}
    if "parameters" in job:
        del job["parameters"][1:]
    assert 1e5 < run_job(job)["statistics"]["peak_term_count"] < 4e5


def test_night_report_rejects_other_points():
    expected_hashes = {"job": hash_points({"points": [0.0]})}
    assert count_identical_results([{"name": "job", "points_hash": expected_hashes["job"]}], expected_hashes) == 1
    with pytest.raises(RuntimeError, match="differ"):
        count_identical_results([{"name": "job", "points_hash": hash_points({"points": [-0.0]})}], expected_hashes)


def test_night_report_counts_only_the_load_during_the_night(tmp_path):
    path = tmp_path / "load.jsonl"
    path.write_text("".join(json.dumps({"time": t, "workers": 3 * t, "machine": 4 * t}) + "\n" for t in range(100)))
    figures = summarize_load({"start_time": 10, "end_time": 30, "core_count": 4}, [path])
    assert figures == {"workers_busy_fraction": 0.75, "machine_busy_fraction": 1}


def test_night_report_ranks_an_unfinished_wait_last():
    assert summarize_values([None, 2.0, 1.0]) == {"min": 1.0, "median": 2.0, "p99": None, "max": None}


def test_feature_driver_prints_a_row_for_a_feature_and_its_reference(binary):
    arguments = [
        "fermi_sea",
        "export_npy",
        "--sizes=small",
        "--interfaces=run",
        "--repeats=1",
        "--threads=1",
        f"--binary={binary}",
    ]
    table = subprocess.check_output(
        [sys.executable, "-m", "benchmarks.features", *arguments],
        cwd=Path(__file__).parents[2],
        text=True,
        env=os.environ | {"PYTHONPATH": "python"},
    )
    rows = [line.strip("| ").split(" | ") for line in table.splitlines()[-3:]]
    assert [row[0] for row in rows] == ["`hubbard`", "`fermi_sea`", "`export_npy`"]
    assert all(float(row[-1]) > 0 for row in rows[1:])
