# Bug 127: fixed
"""The cached parse of an ended job makes the next job `refused` for memory, although that job fits the worker.

A worker keeps a parsed job for 2 s after its last run. That memory is charged to the worker's budget and cannot be
evicted, and the leader takes the next run to have been alone. The job must reach its peak memory within those 2 s,
so the pair of jobs is repeated up to MAX_TRIAL_COUNT times. `--control` waits 4 s between the two jobs.
"""

import time

from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    build_long_circuit_job,
    describe_result,
    exit_with_verdict,
    run_job,
    start_cluster,
)

CACHE_LIFETIME_SECONDS = 2
MAX_TRIAL_COUNT = 5


def get_job_seconds(cluster, job_id):
    status = cluster.get_status(job_id)
    return status["finished_at"] - status["submitted_at"]


job = build_chain_job(qubit_count=14, repeat=3, cutoff=1e-9)
with start_cluster(1, 136) as cluster:
    reference_id, expected = run_job(cluster, job)
    assert expected["state"] == "succeeded", f"precondition: {describe_result(expected)}"
    triggered_trial_count = 0
    for trial in range(1, 2 if IS_CONTROL else MAX_TRIAL_COUNT + 1):
        previous_id, previous_result = run_job(cluster, build_long_circuit_job(gate_count=150_000))
        assert previous_result["state"] == "succeeded", f"precondition: {describe_result(previous_result)}"
        time.sleep(4 if IS_CONTROL else 0)
        job_id, result = run_job(cluster, job)
        if has_fault := result.get("points") != expected["points"]:
            break
        # The job exceeds the memory that the cached parse leaves within the first half of its duration. The duration of
        # the reference bounds that of an attempt, in case a correct worker waits for the memory or repeats the run.
        gap_seconds = cluster.get_status(job_id)["submitted_at"] - cluster.get_status(previous_id)["finished_at"]
        peak_seconds = gap_seconds + min(get_job_seconds(cluster, reference_id), get_job_seconds(cluster, job_id)) / 2
        print(
            f"trial {trial}: the job succeeded, and needed the memory about {peak_seconds:.1f} s after the end of "
            f"the previous job"
        )
        triggered_trial_count += peak_seconds < CACHE_LIFETIME_SECONDS
assert IS_CONTROL or has_fault or triggered_trial_count > 0, (
    f"precondition: no trial needed the memory within {CACHE_LIFETIME_SECONDS} s of the previous job's end"
)
exit_with_verdict(
    has_fault, f"in trial {trial}, the job that had succeeded on this worker is now {describe_result(result)}"
)
