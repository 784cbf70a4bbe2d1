"""`points` of every night family are independent of threads, memory, workers and restarts."""

import dataclasses
import functools
import json
import random
import re

import pytest
from cluster_jobs import compute_reference, distribute_job
from job_scenarios import slow_down_workers
from local_cluster import run_binary

from benchmarks.hubbard_jobs import build_hubbard_periodic
from benchmarks.night import families

pytestmark = pytest.mark.large

# A spin correlation has a larger group than the night's periodic jobs, and round groups with very unequal angles.
FAMILIES = families.FAMILIES | {
    "correlation": dataclasses.replace(families.FAMILIES["periodic"], build_job=lambda _: build_hubbard_periodic())
}
ANGLE_SCALES = (0.5, 1, 2.3)
# Smaller operators stay on one worker.
MIN_STORED_TERM_COUNT = 300_000
CALIBRATION_CUTOFF_FACTOR = 16
# Too little for all cached branches, and for streaming on several threads.
LIMITED_BASE_BYTES = 24 << 20
LIMITED_BYTES_PER_TERM = 70
LIMITED_BYTES_PER_GRADIENT_TERM = 140
PARSER_BYTES_PER_QASM_BYTE = 40


def scale_angles(job, scale):
    if "model" in job:
        job["model"]["time_step"] *= scale
    elif "parameters" in job:
        job["parameters"] = [{name: value * scale for name, value in job["parameters"][0].items()}]
    elif "qasm_source" in job["circuit"]:
        source = job["circuit"]["qasm_source"]
        job["circuit"]["qasm_source"] = re.sub(r"\((.*?)\)", lambda match: f"({float(match[1]) * scale})", source)
    else:
        layers = job["circuit"]["layers"]
        job["circuit"]["layers"] = [[gate | {"angle": gate["angle"] * scale} for gate in layer] for layer in layers]
    return job


@functools.cache
def make_family_job(family_name, angle_scale):
    """Return a seeded job of the family that stores at least MIN_STORED_TERM_COUNT terms."""
    family = FAMILIES[family_name]
    job = scale_angles(family.build_job(random.Random(f"{family_name} {angle_scale}")), angle_scale)
    cutoff = CALIBRATION_CUTOFF_FACTOR * family.reference_cutoff
    while True:
        job["truncation"] = {"cutoff": cutoff}
        term_count = compute_reference(job)["statistics"]["peak_stored_term_count"]
        if term_count >= MIN_STORED_TERM_COUNT:
            return job
        cutoff /= min(4, (1.3 * MIN_STORED_TERM_COUNT / term_count) ** 0.45)


@pytest.mark.parametrize("angle_scale", ANGLE_SCALES)
@pytest.mark.parametrize("family_name", FAMILIES)
def test_points_are_independent_of_memory_and_workers(shared_cluster, family_name, angle_scale):
    job = make_family_job(family_name, angle_scale)
    expected = compute_reference(job)
    bytes_per_term = LIMITED_BYTES_PER_GRADIENT_TERM if "gradient" in job else LIMITED_BYTES_PER_TERM
    limit_bytes = LIMITED_BASE_BYTES + bytes_per_term * expected["statistics"]["peak_stored_term_count"]
    limit_bytes += PARSER_BYTES_PER_QASM_BYTE * len(job.get("circuit", {}).get("qasm_source", ""))
    for thread_count, memory in ((3, "4GiB"), (2, f"{limit_bytes >> 20}MiB")):
        options = ("--threads", thread_count, "--memory", memory)
        process = run_binary("run", "-", "--quiet", *options, input_text=json.dumps(job))
        assert json.loads(process.stdout)["points"] == expected["points"], options
    for worker_count in range(1, 5):
        job_id = shared_cluster.submit_job(job | {"resources": {"workers": worker_count}})
        result = shared_cluster.wait_for_result(job_id)
        assert result["points"] == expected["points"], worker_count
        assert (result["statistics"]["remote_branch_count"] > 0) == (worker_count > 1)


@pytest.mark.parametrize("family_name", FAMILIES)
def test_points_are_independent_of_a_restart(start_cluster, family_name):
    job = make_family_job(family_name, 1)
    cluster = start_cluster(4)
    with slow_down_workers(cluster):
        job_id = cluster.submit_job(distribute_job(job, 3, interval_layers=1))
        status = cluster.wait_for_status(
            job_id, lambda status: status["saved_layer"] and status["term_count"] > MIN_STORED_TERM_COUNT / 10
        )
        cluster.kill_processes(status["workers"][-1])
    result = cluster.wait_for_result(job_id)
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["recovery_count"] > 0
