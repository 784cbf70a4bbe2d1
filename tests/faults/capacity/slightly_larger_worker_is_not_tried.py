# Bug 242: fixed
"""A circuit that fits the largest worker is refused after one try on a worker with 13% less memory.

Two workers have 260 MiB and one has 300 MiB. The job succeeds on the largest. That worker is then drained, as for
maintenance. The same job must pause, and succeed after `undrain`. With --control the largest worker has 400 MiB.
Uses the helpers of tests/faults/capacity.
"""

from capacity_helpers import (
    IS_CONTROL,
    build_loop_job,
    describe_result,
    exit_with_verdict,
    restart_worker,
    run_command,
    run_job,
    start_cluster,
    wait_for_result,
)
from cluster_helpers import wait_until

LARGE_WORKER, SMALL_WORKERS = "worker-2", ("worker-0", "worker-1")


def run_on_workers(command, *names):
    for name in names:
        assert run_command(cluster, command, name).returncode == 0


job = build_loop_job(iteration_count=250_000)
with start_cluster(3, 400 if IS_CONTROL else 300) as cluster:
    for name in SMALL_WORKERS:
        restart_worker(cluster, name, 260)
    run_on_workers("drain", *SMALL_WORKERS)
    _, expected = run_job(cluster, job)
    assert expected["state"] == "succeeded", f"precondition: {describe_result(expected)}"
    run_on_workers("undrain", *SMALL_WORKERS)
    print("with all workers up the job is", describe_result(run_job(cluster, job)[1]))

    run_on_workers("drain", LARGE_WORKER)
    job_id = cluster.submit_job(job)
    wait_until(lambda: cluster.get_status(job_id)["state"] not in ("queued", "running"), 100)
    run_on_workers("undrain", LARGE_WORKER)
    result = wait_for_result(cluster, job_id)
exit_with_verdict(
    result.get("points") != expected["points"], f"the job that fits {LARGE_WORKER} is {describe_result(result)}"
)
