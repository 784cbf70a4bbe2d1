# Bug 129: fixed
"""A job that fits its worker alone is refused because another job filled that worker.

With `--worker-timeout 30`, the worker's control traffic is dropped for 4.5 s, and the other job is cancelled meanwhile.
The failure then reaches the leader over 3 s after it last saw the worker shared, so it counts as a failure alone.
Needs root, for a private network namespace. `--control` drops no packets.
"""

import contextlib
import functools
import itertools
import time

from api_retries import retry_request
from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    describe_result,
    exit_with_verdict,
    run_job,
    start_cluster,
    wait_for_result,
    wait_for_status,
)
from cluster_helpers import enter_namespaces, run_shell, wait_until

CLIENT_ADDRESS = "127.0.0.2"
OUTAGE_SECONDS = 4.5


def send_cancellation(indices, job_id):
    """Return (status, body) of the coordinator with the next of `indices`. During the outage, only a leader serves."""
    with contextlib.closing(cluster.open_connection(next(indices) % 3)) as connection:
        connection.source_address = (CLIENT_ADDRESS, 0)
        headers = {"Authorization": f"Bearer {cluster.config['token']}"}
        connection.request("POST", f"/v1/jobs/{job_id}/cancel", None, headers)
        response = connection.getresponse()
        return response.status, response.read()


enter_namespaces()
run_shell("ip link set lo up")
burst_job = build_chain_job(qubit_count=14, repeat=3, cutoff=1e-9)
resident_job = build_chain_job(qubit_count=10, repeat=200, cutoff=0)
with start_cluster(1, 150, "--coordinator-option=--worker-timeout=30", thread_count=2) as cluster:
    _, expected = run_job(cluster, burst_job)
    assert expected["state"] == "succeeded", f"precondition: {describe_result(expected)}"
    ports = ", ".join(url.rsplit(":", 1)[1] for url in cluster.config["coordinators"])
    # The failure has to occur during the outage, which starts a few milliseconds after the attempt.
    for _ in range(1 if IS_CONTROL else 4):
        resident_id = cluster.submit_job(resident_job, cluster.issue_token("first"))
        wait_for_status(cluster, resident_id, lambda status: status["memory_bytes"] > 15 << 20)
        token = cluster.issue_token("second")
        leader_index = int(cluster.call_api("GET", "/v1/cluster")["leader"].removeprefix("coordinator-"))
        job_id = cluster.submit_job(burst_job, token)
        assert wait_until(
            lambda job_id=job_id: job_id in (cluster.directory / "logs/worker-0.log").read_text(), 40, 0.001
        ), "precondition: the jobs share the worker"
        if not IS_CONTROL:
            run_shell(
                f"nft 'add table ip outage; add chain ip outage input {{ type filter hook input priority 0; }};"
                f"add rule ip outage input ip saddr != {CLIENT_ADDRESS} tcp dport {{ {ports} }} drop;"
                f"add rule ip outage input ip daddr != {CLIENT_ADDRESS} tcp sport {{ {ports} }} drop'"
            )
        indices = itertools.count(leader_index)
        status, body = retry_request(functools.partial(send_cancellation, indices, resident_id))
        assert status == 200, f"precondition: the other job is cancelled: status {status}, {body}"
        time.sleep(OUTAGE_SECONDS)
        run_shell("nft delete table ip outage", check=False)
        result = wait_for_result(cluster, job_id)
        if result["state"] != "succeeded":
            break
    for event in cluster.list_log_events("capacity_exceeded", "worker_evicted"):
        print({key: event[key] for key in ("event", "is_refused", "message") if key in event})
exit_with_verdict(
    result.get("points") != expected["points"],
    f"the job that had succeeded alone on this worker is {describe_result(result)}",
)
