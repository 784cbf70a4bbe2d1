# Bug 312: open, slow
"""The same job on one worker with the same `--memory` succeeds in some runs and is refused in others.

Each run has a new cluster and no fault. A bisection approaches the job's need. `--control` stays far above it.
"""

from collections import Counter

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict, run_job, start_cluster
from night_quench import build_night_quench_job

MIN_MEMORY_MIB, MAX_MEMORY_MIB, RUN_COUNT, TIMEOUT_SECONDS = 40, 48, 8, 400
RESOLUTION_MIB = 1 / 128


def run_on_new_cluster(memory_mib):
    """Return the job's final state."""
    with start_cluster(1, memory_mib) as cluster:
        _, result = run_job(cluster, build_night_quench_job(), TIMEOUT_SECONDS)
    print(f"{memory_mib} MiB: {describe_result(result)}")
    assert result["state"] in ("succeeded", "refused"), "precondition: the job succeeds or is refused"
    return result["state"]


low_mib, high_mib = MAX_MEMORY_MIB - 2 * RESOLUTION_MIB if IS_CONTROL else MIN_MEMORY_MIB, MAX_MEMORY_MIB
while True:
    memory_mib = (low_mib + high_mib) / 2
    state_counts = Counter(run_on_new_cluster(memory_mib) for _ in range(RUN_COUNT))
    low_mib, high_mib = (memory_mib, high_mib) if "refused" in state_counts else (low_mib, memory_mib)
    if len(state_counts) > 1 or high_mib - low_mib <= RESOLUTION_MIB:
        break
assert len(state_counts) > 1 or high_mib < MAX_MEMORY_MIB, f"precondition: the job fits {MAX_MEMORY_MIB} MiB"
exit_with_verdict(len(state_counts) > 1, f"states with {memory_mib} MiB: {dict(state_counts)}")
