# Bug 222: fixed
"""`drain` and `undrain` of the largest worker refuse a job that succeeds without them.

The job does not fit when spread over a large and a small worker, so the leader tries it on the large one, where it
succeeds. If that worker is drained meanwhile, the try counts as failed. The job pauses, and after `undrain` it is
refused without another try on that worker. `--control` leaves out the drain. Imports the helpers of
tests/faults/capacity.
"""

from capacity_helpers import (
    END_STATES,
    IS_CONTROL,
    build_chain_job,
    describe_result,
    exit_with_verdict,
    restart_worker,
    run_command,
    start_cluster,
    wait_for_result,
)
from cluster_helpers import wait_until

LARGE_WORKER, LARGE_MIB, SMALL_MIB = "worker-0", 116, 40
WORKER_COUNT, MAX_SUBMISSION_COUNT = 2, 8
job = build_chain_job(qubit_count=11, repeat=1, cutoff=0, resources={"workers": WORKER_COUNT})
job["circuit"] = {"layers": job["circuit"]["layers"] * 9}


def wait_for_state(cluster, job_id, predicate):
    """Return the first status that satisfies `predicate` or has an end state."""

    def get_matching_status():
        status = cluster.get_status(job_id)
        return status if "state" in status and (status["state"] in END_STATES or predicate(status)) else None

    status = wait_until(get_matching_status, 100, 0.02)
    assert status, f"precondition: no expected status within 100 s: {cluster.get_status(job_id)}"
    return status


with start_cluster(WORKER_COUNT, LARGE_MIB) as cluster:
    restart_worker(cluster, "worker-1", SMALL_MIB)
    # Whether the spread run fits depends on its shares, so the job is submitted until it needs the single worker.
    for _ in range(MAX_SUBMISSION_COUNT):
        job_id = cluster.submit_job(job)
        wait_for_state(cluster, job_id, lambda status: len(status["workers"]) == WORKER_COUNT)
        status = wait_for_state(cluster, job_id, lambda status: status["workers"] == [LARGE_WORKER])
        if status["state"] not in END_STATES:
            break
    if not IS_CONTROL and status["state"] not in END_STATES:
        run_command(cluster, "drain", LARGE_WORKER)
        status = wait_for_state(cluster, job_id, lambda status: status["state"] == "paused")
        print(f"while {LARGE_WORKER} is drained: {describe_result(status)}")
        run_command(cluster, "undrain", LARGE_WORKER)
    result = wait_for_result(cluster, job_id)
    for event in cluster.list_log_events("attempt_started", "attempt_resized", "capacity_exceeded"):
        print(event["event"], event.get("message") or {key: event.get(key) for key in ("worker_count", "last_worker")})
exit_with_verdict(result["state"] != "succeeded", describe_result(result))
