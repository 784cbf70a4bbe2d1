# Bug 436: fixed, slow
"""Beside one small, long job, each run of another user's batch is discarded "for lack of memory", and none ends.

`--control` omits the small job. `--single` submits one large job instead of a batch.
"""

import sys
import time

from capacity_helpers import IS_CONTROL, build_chain_job, build_quench_job, exit_with_verdict, start_cluster
from cluster_helpers import wait_until

BATCH_SIZE = 1 if "--single" in sys.argv else 4
MEMORY_MIB, TIMEOUT_SECONDS = 290, 60

with start_cluster(1, MEMORY_MIB, thread_count=4) as cluster:
    token, start_time = cluster.issue_token("alice"), time.monotonic()
    batch_ids = [cluster.submit_job(build_quench_job(1e-5 + index * 1e-9), token) for index in range(BATCH_SIZE)]
    assert wait_until(lambda: cluster.count_log_events("forecast_received") == BATCH_SIZE, 60), "precondition: pilots"
    time.sleep(1)
    if not IS_CONTROL:
        cluster.submit_job(build_chain_job(8, 10_000, 1e-9), cluster.issue_token("bob"))

    def list_states():
        return [cluster.get_status(job_id)["state"] for job_id in batch_ids]

    has_succeeded = wait_until(lambda: list_states().count("succeeded") >= min(2, BATCH_SIZE), TIMEOUT_SECONDS, 0.5)
    for event in cluster.list_log_events(
        "run_blocked", "attempt_started", "attempt_discarded", "attempt_suspended", "capacity_exceeded", "job_finished"
    ):
        owner = f"alice{batch_ids.index(event['job'])}" if event["job"] in batch_ids else "bob"
        print(event["time"][14:], owner, event["event"], event.get("reason", ""), event.get("operator_bytes", ""))
    statuses = [(status["state"], status["layer"], status["message"]) for status in map(cluster.get_status, batch_ids)]
exit_with_verdict(not has_succeeded, f"after {time.monotonic() - start_time:.0f} s: {statuses}")
