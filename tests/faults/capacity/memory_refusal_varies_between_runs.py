# Bug 312: open, slow
"""The same job on one worker with the same `--memory` succeeds in some runs and is refused in others.

The job is the quench of night_jobs_near_memory_need.py. Each run has a new cluster and no fault. The limit grows by
1 MiB until a run succeeds. `--control` starts far above the job's need.
"""

from collections import Counter

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict, run_job, start_cluster

MIN_MEMORY_MIB, MAX_MEMORY_MIB, RUN_COUNT, TIMEOUT_SECONDS = 40, 64, 8, 400
JOB = {
    "model": {"type": "hubbard", "size": [12, 12], "interaction": 4.095715025664193, "time_step": 0.025, "steps": 80},
    "observable": [{"pauli": "Z54", "coefficient": 1.0}],
    "truncation": {"cutoff": 6.606555458823223e-05},
}


def run_on_new_cluster(memory_mib):
    """Return the job's final state."""
    with start_cluster(1, memory_mib) as cluster:
        _, result = run_job(cluster, JOB, TIMEOUT_SECONDS)
    print(f"{memory_mib} MiB: {describe_result(result)}")
    assert result["state"] in ("succeeded", "refused"), "precondition: the job succeeds or is refused"
    return result["state"]


for memory_mib in range(MAX_MEMORY_MIB if IS_CONTROL else MIN_MEMORY_MIB, MAX_MEMORY_MIB + 1):
    state_counts = Counter(run_on_new_cluster(memory_mib) for _ in range(RUN_COUNT))
    if "succeeded" in state_counts:
        exit_with_verdict("refused" in state_counts, f"states with {memory_mib} MiB: {dict(state_counts)}")
raise AssertionError(f"precondition: the job succeeds with at most {MAX_MEMORY_MIB} MiB")
