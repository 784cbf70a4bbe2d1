# Bug 480: fixed
"""Paused jobs occupy the leader's four task threads, so that another user's small job stays `running` for over 30 s.

The data port between the leader's machine and the others drops its packets. Alice's results exceed 32 KiB, so each is a
file that the leader retries for 3 s at a time. Bob's job needs no data port: its result is in the heartbeat and goes to
etcd. It must succeed, and none of Alice's may stay `running`.
`--control` cuts no link. Needs root.
"""

import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import start_namespace_cluster, wait_until

JOB_COUNT = 100
STALL_SECONDS = 30


def list_batch_jobs():
    return cluster.call_api("GET", "/v1/jobs?user=alice&limit=1000")["jobs"]


def has_computed_batch():
    return all(job["progress"] == 1 for job in list_batch_jobs())


def collect_batch_states():
    return {job["state"] for job in list_batch_jobs()}


cluster = start_namespace_cluster(machine_count=5, disk_mib=400)
leader_name = cluster.wait_for_leader()
cluster.call_api("POST", f"/v1/workers/{leader_name}/drain")  # Only fixes the count of unreadable files.
for name in [] if IS_CONTROL else set(cluster.names) - {leader_name}:
    cluster.cut_link(leader_name, name, 7701)
for index in range(JOB_COUNT):
    cluster.call_api("POST", "/v1/jobs?user=alice", build_chain_job(3, 600 + index, 1e-6))
assert wait_until(has_computed_batch, 120, 0.5), "precondition: Alice's jobs are computed"
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs?user=bob", build_chain_job(3, 2, 1e-6))["id"]
assert wait_until(lambda: cluster.call_api("GET", path)["progress"] == 1, 60), "precondition: Bob's job is computed"
start_time = time.monotonic()
wait_until(
    lambda: cluster.call_api("GET", path)["state"] == "succeeded" and "running" not in collect_batch_states(),
    STALL_SECONDS + 10,
)
state, batch_states = cluster.call_api("GET", path)["state"], collect_batch_states()
evidence = f"after {time.monotonic() - start_time:.0f} s Bob's job is {state}, and Alice's are {batch_states}"
assert IS_CONTROL or batch_states != {"succeeded"}, "precondition: the cut links delay Alice's results"
cluster.heal_links()
has_resumed = wait_until(lambda: collect_batch_states() == {"succeeded"}, 120, 0.5)
exit_with_verdict(
    state != "succeeded" or "running" in batch_states or not has_resumed,
    f"{evidence}; with working links they are {collect_batch_states()}",
)
