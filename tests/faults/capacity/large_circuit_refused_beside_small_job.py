# Bug 128: fixed
"""A job whose circuit takes over 85% of a worker is refused after one try, because a small job shares that worker.

The job fits the worker alone. The worker reports every failed parse or compilation above 85% of its memory as "exceeds
any worker", and the leader refuses without a try alone. `--control` leaves out the small job.
"""

import time

from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    build_loop_job,
    describe_result,
    exit_with_verdict,
    run_job,
    start_cluster,
    wait_for_status,
)

job = build_loop_job(iteration_count=62_000)
with start_cluster(1, 103, thread_count=2) as cluster:
    _, expected = run_job(cluster, job)
    assert expected["state"] == "succeeded", f"precondition: {describe_result(expected)}"
    time.sleep(3)
    if not IS_CONTROL:
        small_id = cluster.submit_job(
            build_chain_job(qubit_count=9, repeat=300, cutoff=0), cluster.issue_token("other")
        )
        wait_for_status(cluster, small_id, lambda status: status["layer"] >= 30)
        print(f"the small job uses {cluster.get_status(small_id)['memory_bytes']} bytes")
    _, result = run_job(cluster, job)
    print("capacity_exceeded events:", len(cluster.list_log_events("capacity_exceeded")))
exit_with_verdict(
    result.get("points") != expected["points"],
    f"the job that had succeeded alone on this worker is {describe_result(result)}",
)
