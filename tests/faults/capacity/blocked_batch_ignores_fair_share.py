# Bug 438: fixed, slow
"""A user without usage waits behind all queued jobs of another user's batch, if those are blocked for memory.

Alice submits 12 jobs that each need most of the worker's memory, and then Bob submits one medium job. With `--control`
Alice submits two jobs.
"""

import time

from capacity_helpers import IS_CONTROL, build_chain_job, build_quench_job, exit_with_verdict, start_cluster
from cluster_helpers import wait_until

BATCH_SIZE, MAX_OVERTAKING_COUNT = 2 if IS_CONTROL else 12, 4

with start_cluster(1, 290, thread_count=4) as cluster:
    token = cluster.issue_token("alice")
    batch_ids = [cluster.submit_job(build_quench_job(1e-5 + index * 1e-9), token) for index in range(BATCH_SIZE)]
    assert wait_until(lambda: cluster.list_log_events("run_blocked"), 60), "precondition: a claim"
    time.sleep(2)
    job = build_chain_job(10, 100, 1e-7)
    job_id, start_time = cluster.submit_job(job, cluster.issue_token("bob")), time.monotonic()

    def count_batch_successes():
        return sum(cluster.get_status(batch_id)["state"] == "succeeded" for batch_id in batch_ids)

    initial_count = count_batch_successes()
    wait_until(
        lambda: (
            cluster.get_status(job_id)["state"] == "succeeded"
            or count_batch_successes() - initial_count >= MAX_OVERTAKING_COUNT
        ),
        200,
        0.5,
    )
    status, job_count = cluster.get_status(job_id), count_batch_successes() - initial_count
    seconds = time.monotonic() - start_time
    for event in cluster.list_log_events(
        "run_blocked", "attempt_started", "attempt_discarded", "attempt_suspended", "job_finished"
    ):
        owner = "bob" if event["job"] == job_id else f"alice{batch_ids.index(event['job'])}"
        print(event["time"], owner, event["event"], event.get("reason", ""))
exit_with_verdict(
    status["state"] != "succeeded",
    f"after {seconds:.0f} s and {job_count} jobs of Alice, Bob's is {status['state']} at layer {status['layer']}; "
    f"{status['message']}",
)
