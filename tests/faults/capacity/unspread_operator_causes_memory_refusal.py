# Bug 1138: fixed, slow
"""Without a fault, 16 workers refuse a Hubbard job while 15 of them hold no term.

Orbit rounds keep an operator below 200,000 stored terms on one worker, also in the retries of a step that has exceeded
that worker's memory. `--control` starts the workers with `--random-hash`, which spreads the operator from the start.
"""

from capacity_helpers import (
    IS_CONTROL,
    compute_reference,
    describe_result,
    exit_with_verdict,
    start_cluster,
    wait_for_result,
)

WORKER_COUNT = 16
MEMORY_MIB = 160

job = {
    "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.2, "steps": 2},
    "observable": {"quantity": "double_occupancy", "site": [5, 6]},
    "truncation": {"cutoff": 1e-7},
}
reference, peak_mib = compute_reference(job)
print(f"`run` peaks at {peak_mib} MiB; the {WORKER_COUNT} workers have {WORKER_COUNT * MEMORY_MIB} MiB")
with start_cluster(WORKER_COUNT, MEMORY_MIB, *(["--worker-option=--random-hash"] if IS_CONTROL else [])) as cluster:
    result = wait_for_result(cluster, cluster.submit_job(job), 160)
    events = cluster.list_log_events("attempt_started", "attempt_resized")
    print("(event, worker count):", [(event["event"], event["worker_count"]) for event in events])
    print("peak MiB of each worker:", sorted(peak for name, peak in cluster.peak_mib.items() if "worker" in name))
assert result["state"] in ("succeeded", "refused"), f"precondition: the job ends: {result}"
exit_with_verdict(result["points"] != reference["points"], describe_result(result))
