# Bug 311: open, slow
"""On three workers, a job is refused for memory by default and succeeds with `resources.workers` 3, or the reverse.

The limiting cutoff varies between runs, so the script runs both jobs at cutoffs around it, in steps of 1%.
`--control` uses one cutoff that is far from the limit.
"""

from capacity_helpers import IS_CONTROL, build_floquet_job, describe_result, exit_with_verdict, run_job, start_cluster

WORKER_COUNT, MEMORY_MIB, TIMEOUT_SECONDS = 3, 150, 400
CUTOFFS = [1.2e-4] if IS_CONTROL else [9.4e-5 * 0.99**index for index in range(9)]


def run_floquet_job(cluster, cutoff, **fields):
    """Return the job's final state."""
    _, result = run_job(cluster, build_floquet_job(cutoff, **fields), TIMEOUT_SECONDS)
    print(f"cutoff {cutoff:.4g}, {fields}: {describe_result(result)}")
    assert result["state"] in ("succeeded", "refused"), "precondition: the job succeeds or is refused"
    return result["state"]


mismatched_cutoffs = []
with start_cluster(WORKER_COUNT, MEMORY_MIB, thread_count=2) as cluster:
    for cutoff in CUTOFFS:
        fixed_count_state = run_floquet_job(cluster, cutoff, resources={"workers": WORKER_COUNT})
        assert cutoff < CUTOFFS[0] or fixed_count_state == "succeeded", f"precondition: the cutoff {cutoff} fits"
        if run_floquet_job(cluster, cutoff) != fixed_count_state:
            mismatched_cutoffs.append(f"{cutoff:.4g}")
exit_with_verdict(bool(mismatched_cutoffs), f"cutoffs at which only one job is refused: {mismatched_cutoffs}")
