# Bug 483: fixed, slow
"""The API port is cut in both directions between the leader's machine and all others, while etcd's ports work.

The leader cannot ask the followers whether they reach it, and keeps the lease. `--control` cuts all ports. Needs root.
"""

import sys

from cluster_helpers import start_namespace_cluster, wait_until

cluster = start_namespace_cluster(machine_count=4, disk_mib=400)
leader_name = wait_until(cluster.find_leader, 30)
follower_name = min(set(cluster.names[:3]) - {leader_name})
for name in set(cluster.names) - {leader_name}:
    cluster.cut_link(leader_name, name, None if "--control" in sys.argv else 7700)
assert wait_until(
    lambda: cluster.send_request("GET", "/v1/cluster", name=follower_name, timeout_seconds=2)[0] == 200, 45
), f"{follower_name} serves nothing, although only {leader_name} is unreachable"
