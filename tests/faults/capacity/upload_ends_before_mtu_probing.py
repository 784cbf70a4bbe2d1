# Bug 484: fixed
"""With tcp_mtu_probing, Linux repairs a wrong MTU at the fifth retransmission. An upload must last that long.

Two of the three workers drop jumbo frames. A job with a result above 512 KiB must succeed.
`--control` drops no packets. Needs root.
"""

import random
import time

from capacity_helpers import IS_CONTROL, build_chain_job, drop_large_packets, exit_with_verdict
from cluster_helpers import run_shell, start_namespace_cluster, wait_until

cluster = start_namespace_cluster(machine_count=3, disk_mib=400)
leader_name = cluster.wait_for_leader()
for name in cluster.names:
    run_shell(f"ip link set v{name} mtu 9000 && ip -n {name} link set eth0 mtu 9000 gso_max_segs 1")
    run_shell(f"nsenter --net=/run/netns/{name} sh -c 'echo 1 > /proc/sys/net/ipv4/tcp_mtu_probing'")
    if name != leader_name and not IS_CONTROL:
        drop_large_packets(name, 4000)
states = ["".join(random.Random(index).choices("01+-rl", k=3)) for index in range(150)]
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", build_chain_job(3, 700, 1e-6, initial_states=states))["id"]
start_time = time.monotonic()
wait_until(lambda: cluster.call_api("GET", path).get("state") == "succeeded", 75, 0.5)
job = cluster.call_api("GET", path)
worker_states = [worker["state"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"]]
exit_with_verdict(
    job["state"] != "succeeded",
    f"after {time.monotonic() - start_time:.0f} s the job is {job['state']}: {job['message']!r}; {worker_states}",
)
