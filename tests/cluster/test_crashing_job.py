"""A job whose threads crash their workers."""

import os
import signal

from cluster_jobs import make_chain_job
from local_cluster import is_alive, wait_until


def count_attempts(cluster):
    return len(cluster.read_events("attempt_started", "worker"))


def test_worker_reports_the_signal_that_ended_its_previous_process(start_cluster):
    cluster = start_cluster(1)
    job_id = cluster.submit_job(make_chain_job(repeat=1_000_000))
    attempt_count = 0
    for signal_number in (signal.SIGKILL, signal.SIGTRAP):
        wait_until(lambda count=attempt_count: count_attempts(cluster) > count, "the worker starts an attempt")
        incarnation = cluster.get_workers()["worker-0"]["incarnation"]
        pid = cluster.get_pid("worker-0")
        os.kill(pid, signal_number)
        wait_until(lambda pid=pid: not is_alive(pid), "the worker exits")
        attempt_count = count_attempts(cluster)
        cluster.start_processes()
        wait_until(lambda old=incarnation: cluster.get_workers()["worker-0"]["incarnation"] != old, "it registers")
    (event,) = wait_until(lambda: cluster.read_events("worker_crashed"), "the leader logs the crash")
    assert (event["cause"], event["jobs"]) == (f"signal {int(signal.SIGTRAP)}", [job_id])
