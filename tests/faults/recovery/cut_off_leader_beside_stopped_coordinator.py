# Bug 1462: fixed, slow
"""The leader's API port is cut in both directions while a second coordinator is stopped, and the leader keeps leading.

etcd's ports work. With --follower the remaining follower is cut off instead, and the leader must keep leading.
"""

import sys
import time

from cluster_helpers import start_namespace_cluster, wait_until

API_PORT = 7700
TIMEOUT_SECONDS = 45

cluster = start_namespace_cluster(machine_count=5, disk_mib=400)
stopped_name = min(set(cluster.names[:3]) - {wait_until(cluster.find_leader, 30)})
cluster.kill_machine(stopped_name)
time.sleep(15)  # etcd may elect another Raft leader.
leader_name = wait_until(cluster.find_leader, 30)
(follower_name,) = set(cluster.names[:3]) - {leader_name, stopped_name}
cut_name = follower_name if "--follower" in sys.argv else leader_name
for name in set(cluster.names) - {cut_name}:
    cluster.cut_link(cut_name, name, API_PORT)


def is_serving(name):
    return cluster.send_request("GET", "/v1/cluster", name=name, timeout_seconds=2)[0] == 200


if cut_name == leader_name:
    assert wait_until(lambda: is_serving(follower_name), TIMEOUT_SECONDS), f"{follower_name} serves nothing"
else:
    time.sleep(TIMEOUT_SECONDS)
    assert is_serving(leader_name), f"{leader_name} has resigned, although only {follower_name} is unreachable"
