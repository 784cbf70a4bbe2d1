# Bug 247: fixed
"""With `--policy fifo`, a paused job keeps later jobs queued on idle workers.

Two workers have 64 MiB, and a third with 400 MiB is down. A circuit that fits only the third pauses. A later small job
must succeed meanwhile, and the first when the worker returns. `--control` uses the policy `fair`.
"""

import os
import signal

from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    build_loop_job,
    describe_result,
    exit_with_verdict,
    restart_worker,
    run_job,
    start_cluster,
    wait_for_result,
    wait_for_status,
)

with start_cluster(3, 400, f"--coordinator-option=--policy={'fair' if IS_CONTROL else 'fifo'}") as cluster:
    initial_options = cluster.options
    for name in ("worker-0", "worker-1"):
        restart_worker(cluster, name, 64)
    os.kill(cluster.pids["worker-2"], signal.SIGKILL)
    job_id = cluster.submit_job(build_loop_job(iteration_count=62_000))
    print("paused:", wait_for_status(cluster, job_id, lambda status: status["state"] == "paused")["message"])
    _, later_result = run_job(cluster, build_chain_job(4, 1, 1e-3), 45)
    cluster.options = initial_options
    cluster.start_processes()
    result = wait_for_result(cluster, job_id)
exit_with_verdict(
    {result["state"], later_result["state"]} != {"succeeded"},
    f"the later job was {describe_result(later_result)}; the paused job is {describe_result(result)}",
)
