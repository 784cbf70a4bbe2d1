# Bug 104: fixed
"""A new leader forgets a job's crashes, so the job does not fail at its third crash.

The job is alone on its worker, which gets SIGTRAP three times, each before the job passes its highest step. After the
second crash the worker is killed, which never counts, and the leader is replaced. --control keeps the leader.
"""

import signal
import sys
import time

from recovery_cluster import build_ising_job, replace_leader
from storage_cluster import IS_CONTROL, Cluster, is_process_alive, wait_until

WORKER_NAME, MAX_CRASH_COUNT, FIRST_ATTEMPT_SECONDS = "worker-0", 3, 8

with Cluster(worker_count=1) as cluster:
    job = build_ising_job(100_000, cutoff=1e-7, size=(2, 4), checkpoint={"interval_layers": 10**9})
    job_id = cluster.submit_job(job)

    def wait_for_attempt():
        assert wait_until(lambda: cluster.get_status(job_id)["workers"], 40), "precondition: the job does not start"
        assert wait_until(has_worker_started_attempt, 40), "precondition: the worker does not start the attempt"

    def has_worker_started_attempt():
        return len(cluster.list_log_events(WORKER_NAME, "attempt_started")) > earlier_attempt_count

    def restart_worker():
        """Return the count of attempts that the worker's earlier processes have logged."""
        attempt_count = len(cluster.list_log_events(WORKER_NAME, "attempt_started"))
        cluster.restart_process(WORKER_NAME)
        return attempt_count

    def count_reported_crashes():
        return len(cluster.list_log_events("coordinator", "worker_crashed"))

    earlier_attempt_count = 0
    wait_for_attempt()
    # A crash beside the job's pilot would not count.
    assert wait_until(lambda: cluster.list_log_events("coordinator", "forecast_received"), 120)
    time.sleep(FIRST_ATTEMPT_SECONDS)
    for crash_count in range(1, MAX_CRASH_COUNT + 1):
        wait_for_attempt()
        assert wait_until(has_worker_started_attempt, 40), "precondition: the worker does not start the attempt"
        time.sleep(0.5)
        cluster.send_signal(WORKER_NAME, signal.SIGTRAP)
        assert wait_until(lambda: not is_process_alive(cluster.processes[WORKER_NAME]["pid"]), 20)
        earlier_attempt_count = restart_worker()
        assert wait_until(lambda expected_count=crash_count: count_reported_crashes() == expected_count, 30), (
            f"precondition: crash {crash_count} is not reported"
        )
        if crash_count == MAX_CRASH_COUNT - 1:
            cluster.kill_process(WORKER_NAME)
            if not IS_CONTROL:
                replace_leader(cluster)
            assert wait_until(lambda: not cluster.get_status(job_id)["workers"], 30)
            earlier_attempt_count = restart_worker()
    status = cluster.wait_for_job(job_id, 30)
has_fault = status["state"] != "failed"
print(f"{'FAULT' if has_fault else 'OK'}: after {MAX_CRASH_COUNT} crashes: {status['state']}; {status['message']}")
sys.exit(has_fault)
