# Bug 276: fixed, slow
"""A job stays paused for lack of memory although the live workers can hold it.

The job falls back to the largest of two unequal workers, which is then lost. The operator adds five workers of
80 MiB. A new submission of the same file succeeds on them, but the first job stays paused, with the message that
"the 1 live workers lack the memory". `--control` adds workers of the lost one's size. Imports the helpers of
tests/faults/capacity.
"""

import os
import signal

from capacity_helpers import (
    END_STATES,
    IS_CONTROL,
    build_chain_job,
    exit_with_verdict,
    restart_worker,
    run_job,
    start_cluster,
)
from cluster_helpers import enter_namespaces, run_shell, wait_until

enter_namespaces()
run_shell("ip link set lo up")
LARGE_MIB, SMALL_MIB = 116, 40
MAX_SUBMISSION_COUNT, TIMEOUT_SECONDS = 12, 400
job = build_chain_job(qubit_count=11, repeat=1, cutoff=0, checkpoint={"copies": 2})
job["circuit"] = {"layers": job["circuit"]["layers"] * 7}
with start_cluster(2, LARGE_MIB) as cluster:
    restart_worker(cluster, "worker-1", SMALL_MIB)

    def get_fallback_or_end_status():
        status = cluster.get_status(job_id)
        if "state" not in status:
            return None
        events = cluster.list_log_events("attempt_started", "attempt_resized")
        worker_counts = [event["worker_count"] for event in events if event["job"] == job_id]
        return status if status["state"] in END_STATES or (2 in worker_counts and worker_counts[-1] == 1) else None

    for _ in range(MAX_SUBMISSION_COUNT):
        job_id = cluster.submit_job(job)
        status = wait_until(get_fallback_or_end_status, TIMEOUT_SECONDS, 0.02)
        if status["state"] not in END_STATES:
            break
    assert status["state"] not in END_STATES, "precondition: the job falls back to one worker"
    # SIGSTOP stands for the lost machine, since `cluster up` would restart a killed process.
    os.kill(cluster.pids["worker-0"], signal.SIGSTOP)
    wait_until(lambda: cluster.get_status(job_id).get("state") in ("paused", *END_STATES), TIMEOUT_SECONDS)
    run_shell(
        f"$PAULIMESH_BINARY cluster up --directory {cluster.directory} --workers 7 --timeout 5"
        f" --memory {LARGE_MIB if IS_CONTROL else 80}MiB",
        check=False,
    )
    _, result = run_job(cluster, job, TIMEOUT_SECONDS)
    assert result["state"] == "succeeded", f"precondition: the live workers hold the job: {result}"
    print("workers:", [worker["state"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"]])
    wait_until(lambda: cluster.get_status(job_id).get("state") in ("paused", *END_STATES), 60)
    status = cluster.print_status("first job", job_id)
    os.kill(cluster.pids["worker-0"], signal.SIGKILL)
exit_with_verdict(status["state"] != "succeeded", f"the first job is {status['state']}")
