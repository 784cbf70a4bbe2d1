# Bug 126: fixed
"""`drain` followed by `undrain` ends a running job as `refused`, although it fits the worker on which it was running.

The drain orders a move onto the other, smaller worker, which cannot hold the operator. The leader counts the leaving
member among the workers on which the run failed. It refuses at once, or restarts the run on both workers and refuses
when the smaller one fails. That restart sometimes succeeds, so the job is submitted up to MAX_TRIAL_COUNT times, and
must succeed each time. `--control` leaves out the drain.
"""

import time

from capacity_helpers import (
    IS_CONTROL,
    build_quench_job,
    describe_result,
    exit_with_verdict,
    restart_worker,
    run_command,
    start_cluster,
    wait_for_result,
    wait_for_status,
)

MAX_TRIAL_COUNT = 3


def drain_and_undrain(cluster, job_id):
    code, body = cluster.send_with_retries("POST", "/v1/workers/worker-0/drain")
    assert code == 200, f"precondition: the drain has status {code}: {body}"
    assert cluster.get_status(job_id)["state"] != "succeeded", "precondition: the job succeeded before the drain"
    time.sleep(0.2)
    code, body = cluster.send_with_retries("POST", "/v1/workers/worker-0/undrain")
    assert code == 200, f"precondition: the undrain has status {code}: {body}"


with start_cluster(2, 500) as cluster:
    restart_worker(cluster, "worker-1", 100)
    for trial in range(1, 2 if IS_CONTROL else MAX_TRIAL_COUNT + 1):  # noqa: B007 - read after the loop
        job_id = cluster.submit_job(build_quench_job(cutoff=1e-5, step_count=27))
        wait_for_status(cluster, job_id, lambda status: status["layer"] >= 105 and "worker-0" in status["workers"])
        if not IS_CONTROL:
            drain_and_undrain(cluster, job_id)
        result = wait_for_result(cluster, job_id)
        if result["state"] != "succeeded":
            break
    for event in cluster.list_log_events("attempt_resized", "capacity_exceeded"):
        print({key: event[key] for key in ("event", "reason", "worker_count", "is_refused", "message") if key in event})
    print("workers:", [worker["state"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"]])
    outcome = describe_result(result)
    if result["state"] == "refused":
        run_command(cluster, "resume", job_id)
        outcome += f"; `resume` on the same workers: {describe_result(wait_for_result(cluster, job_id))}"
exit_with_verdict(result["state"] != "succeeded", f"trial {trial}: {outcome}")
