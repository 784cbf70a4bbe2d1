# Bug 392: fixed, slow
"""A sweep of short points keeps `stall_seconds` after its stall, which shortens the timeouts of every later leader.

One worker is stopped for less than the worker timeout. `--control` stops none.
"""

import base64
import re
import signal

from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, wait_until

POINT_COUNT, TIMEOUT_SECONDS = 100_000, 60


def read_stall_seconds():
    key = base64.b64encode(f"paulimesh/active/{job_id}".encode()).decode()
    record = base64.b64decode(cluster.call_etcd("kv/range", {"key": key})["kvs"][0]["value"])
    match = re.search(rb'"stall_seconds":(\d+)', record)
    return int(match[1]) if match else 0


def try_cause_stall():
    """Return whether the stopped worker has missed an order, which it gets only if one of its threads is free."""
    name = cluster.list_names("worker")[0]
    cluster.call_api("POST", f"/v1/workers/{name}/drain")
    assert wait_until(lambda: cluster.get_worker_status(name)["attempt_count"] == 0, TIMEOUT_SECONDS)
    cluster.send_signal(name, signal.SIGSTOP)
    assert cluster.run_command("undrain", name).returncode == 0
    has_stall = wait_until(read_stall_seconds, 10)
    cluster.send_signal(name, signal.SIGCONT)
    return has_stall


with Cluster("--coordinator-option=--worker-timeout=20", worker_count=3) as cluster:
    job = build_chain_job(6, 100, 1e-9, parameters=[{"angle": 1e-5 * (index + 1)} for index in range(POINT_COUNT)])
    job["circuit"]["layers"].append([{"pauli": "X2", "parameter": "angle"}])
    job_id = cluster.submit_job(job)
    assert IS_CONTROL or wait_until(try_cause_stall, TIMEOUT_SECONDS), "precondition: a stall"
    wait_until(lambda: read_stall_seconds() == 0, TIMEOUT_SECONDS, 0.5)
    stall_seconds = read_stall_seconds()
exit_with_verdict(stall_seconds > 0, f"stall_seconds is {stall_seconds}")
