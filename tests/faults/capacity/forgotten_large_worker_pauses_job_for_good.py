# Bug 241: fixed
"""A job that waits for the only worker that can compile it stays `paused` after that worker is forgotten.

Two workers have 64 MiB, and a third with 400 MiB is down. A circuit that fits only the third pauses, as documented.
After `forget`, it fits on no worker and must be refused. With --control the worker is forgotten before the submission.
Uses the helpers of tests/faults/capacity.
"""

import os
import signal

from capacity_helpers import (
    IS_CONTROL,
    build_loop_job,
    describe_result,
    exit_with_verdict,
    restart_worker,
    run_command,
    start_cluster,
    wait_for_result,
    wait_for_status,
)
from cluster_helpers import wait_until

LARGE_WORKER = "worker-2"


def forget_large_worker():
    assert wait_until(lambda: run_command(cluster, "forget", LARGE_WORKER).returncode == 0, 20)


with start_cluster(3, 400) as cluster:
    for name in ("worker-0", "worker-1"):
        restart_worker(cluster, name, 64)
    os.kill(cluster.pids[LARGE_WORKER], signal.SIGKILL)
    if IS_CONTROL:
        forget_large_worker()
    job_id = cluster.submit_job(build_loop_job(iteration_count=62_000))
    if not IS_CONTROL:
        print("paused:", wait_for_status(cluster, job_id, lambda status: status["state"] == "paused")["message"])
        forget_large_worker()
    result = wait_for_result(cluster, job_id, 35)
    if result["state"] != "refused":
        print("`resume` has the exit code", run_command(cluster, "resume", job_id).returncode)
        print("after `resume` the job is", describe_result(wait_for_result(cluster, job_id, 5)))
exit_with_verdict(result["state"] != "refused", f"after `forget` the job is {describe_result(result)}")
