# Bug 123: fixed, slow
"""A job of any night family that succeeds on one worker is not refused on several such workers.

Each job gets the least memory, in steps of a tenth, with which one worker completes it. It then runs on a seeded number
of such workers, through a restart and a drain. The optional argument is the seed.
"""

import os
import random
import signal
import sys
from pathlib import Path

from capacity_helpers import (
    END_STATES,
    compute_reference,
    describe_result,
    exit_with_verdict,
    run_command,
    run_job,
    start_cluster,
    wait_for_result,
    wait_for_status,
)
from cluster_helpers import read_memory_mib, wait_until

sys.path.append(str(Path(__file__).resolve().parents[3]))
from benchmarks.night.families import FAMILIES

MIN_STORED_TERM_COUNT, MIN_MEMORY_MIB, MAX_WORKER_COUNT = 300_000, 40, 6


def build_family_job(family, generator):
    """Return a job that stores at least MIN_STORED_TERM_COUNT terms, and its result."""
    job, cutoff = family.build_job(generator), 16 * family.reference_cutoff
    while True:
        job["truncation"] = {"cutoff": cutoff}
        result, _ = compute_reference(job)
        term_count = result["statistics"]["peak_stored_term_count"]
        if term_count >= MIN_STORED_TERM_COUNT:
            return job, result
        cutoff /= min(4, (1.3 * MIN_STORED_TERM_COUNT / term_count) ** 0.45)


def find_sufficient_mib(job):
    memory_mib = MIN_MEMORY_MIB
    while True:
        with start_cluster(1, memory_mib) as cluster:
            _, result = run_job(cluster, job)
        if result["state"] == "succeeded":
            return memory_mib
        assert result["state"] == "refused", f"precondition: {describe_result(result)}"
        memory_mib += memory_mib // 10


def run_with_faults(cluster, job, generator):
    job_id = cluster.submit_job(job)
    status = wait_for_status(cluster, job_id, lambda status: status["saved_layer"] or status["state"] in END_STATES)
    killed_name, drained_name = generator.choices(status["workers"] or ["worker-0"], k=2)
    os.kill(cluster.pids[killed_name], signal.SIGKILL)
    assert wait_until(lambda: read_memory_mib(cluster.pids[killed_name]) == 0, 20)
    cluster.start_processes()
    assert run_command(cluster, "drain", drained_name).returncode == 0
    wait_for_status(cluster, job_id, lambda status: drained_name not in status["workers"])
    assert run_command(cluster, "undrain", drained_name).returncode == 0
    return wait_for_result(cluster, job_id)


seed = int(sys.argv[1]) if sys.argv[1:] else 0
failures = []
for index, (family_name, family) in enumerate(FAMILIES.items()):
    generator = random.Random(f"{family_name} {seed}")
    job, expected = build_family_job(family, generator)
    memory_mib = find_sufficient_mib(job)
    member_count = (seed + index) % MAX_WORKER_COUNT + 1
    job |= {"resources": {"workers": member_count}, "checkpoint": {"interval_layers": 5}}
    with start_cluster(generator.randint(max(member_count, 2), MAX_WORKER_COUNT), memory_mib) as cluster:
        result = run_with_faults(cluster, job, generator)
    outcome = f"{family_name} on {member_count} x {memory_mib} MiB: {describe_result(result)}"
    print(outcome)
    if result.get("points") != expected["points"]:
        failures.append(outcome)
exit_with_verdict(bool(failures), f"jobs without the expected points: {failures}")
