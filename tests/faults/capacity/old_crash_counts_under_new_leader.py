# Bug 456: fixed, slow
"""A worker's old crash is charged again to a later job by each new leader, so pauses of machines fail that job.

Each worker is aborted once while the cluster is idle, and restarts. Only then is the job submitted. The leader's
machine is paused up to five times, until the next leader has evicted its worker. No process dies after the submission,
so the job must not fail. `--control` kills the idle workers instead, which leaves no crash record.
"""

import json
import resource
import signal
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import start_namespace_cluster, wait_until

MAX_FAULT_COUNT = 5


def call_api(path, name):
    status, text = cluster.send_request("GET", path, name=name, timeout_seconds=1)
    return json.loads(text) if status == 200 else {}


def list_workers(name="n1"):
    return {worker["name"]: worker for worker in call_api("/v1/cluster", name).get("workers", [])}


def has_restarted_workers():
    workers = list_workers().values()
    return workers and all(worker["state"] == "up" and worker["incarnation"] not in incarnations for worker in workers)


def is_evicted(worker_name, coordinator_name):
    status = call_api(path, coordinator_name)
    return status and worker_name not in status["workers"] and "new leader" not in status["message"]


resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
cluster = start_namespace_cluster(machine_count=3, disk_mib=400)
incarnations = {worker["incarnation"] for worker in wait_until(list_workers, 30).values()}
for name in cluster.names:
    cluster.send_signal(name, signal.SIGKILL if IS_CONTROL else signal.SIGABRT, "worker")
assert wait_until(has_restarted_workers, 60), "precondition: the workers restart"
incarnations = {worker["incarnation"] for worker in wait_until(list_workers, 30).values()}
job = build_chain_job(8, 200_000, 1e-9, resources={"workers": 3}, checkpoint={"interval_seconds": 600})
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", job)["id"]
time.sleep(30)  # So that a restart from layer 0 does not pass the highest step between two faults.
for fault_index in range(MAX_FAULT_COUNT):
    leader_name = wait_until(cluster.find_leader, 60)
    other_name = next(name for name in cluster.names if name != leader_name)
    cluster.send_signal(leader_name, signal.SIGSTOP)
    assert wait_until(lambda: is_evicted(leader_name, other_name), 60)  # noqa: B023
    cluster.send_signal(leader_name, signal.SIGCONT)
    assert wait_until(lambda: list_workers(other_name).get(leader_name, {}).get("state") == "up", 60)  # noqa: B023
    time.sleep(2)
    status = cluster.call_api("GET", path)
    print(f"after pause {fault_index + 1} of {leader_name}:", status["state"], status["layer"], status["workers"])
    if status["state"] == "failed":
        break
assert {worker["incarnation"] for worker in wait_until(list_workers, 30).values()} == incarnations, "a worker restarted"
exit_with_verdict(
    status["state"] == "failed", f"no worker has restarted, and the job is {status['state']}: {status['message']}"
)
