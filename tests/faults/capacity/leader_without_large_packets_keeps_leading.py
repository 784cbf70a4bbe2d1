# Bug 398: fixed, slow
"""A leader whose machine sends no packet above 1,400 bytes renews its lease, but commits nothing to etcd.

A running job must save a later layer or be paused, as another coordinator reports it. With `--raft-leader` the machine
also has etcd's Raft leader. With `--jumbo-frames` the MTU is 9,000 bytes, and packets above 4,000 bytes are dropped.
`--control` drops no packet. Needs root.
"""

import json
import sys
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import run_shell, start_namespace_cluster, wait_until

REACTION_SECONDS = 30
TIMEOUT_SECONDS = 60
HAS_JUMBO_FRAMES = "--jumbo-frames" in sys.argv
MAX_PACKET_BYTES = 4000 if HAS_JUMBO_FRAMES else 1400

cluster = start_namespace_cluster(disk_mib=500)
for name in cluster.names if HAS_JUMBO_FRAMES else ():
    run_shell(f"set -e; ip link set v{name} mtu 9000; ip -n {name} link set eth0 mtu 9000")
leader_name = wait_until(cluster.find_leader, TIMEOUT_SECONDS)
follower_name = next(name for name in cluster.names if name != leader_name)
raft_leader_name = leader_name if "--raft-leader" in sys.argv else follower_name
member_id = cluster.call_etcd(raft_leader_name, "maintenance/status", {})["header"]["member_id"]
cluster.call_etcd(cluster.find_etcd_leader(), "maintenance/transfer-leadership", {"targetID": member_id})
job = build_chain_job(7, 200_000, 1e-9, checkpoint={"interval_layers": 300}, resources={"workers": 5})
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", job)["id"]


def get_status():
    return json.loads(cluster.send_request("GET", path, name=follower_name, timeout_seconds=20)[1])


def is_saving_or_paused(saved_layers):
    """Add the job's `saved_layer` to the set `saved_layers`, which has those of earlier calls."""
    status = get_status()
    if "saved_layer" in status:
        saved_layers.add(status["saved_layer"])
    return len(saved_layers) > 1 or status.get("state") == "paused"


assert wait_until(lambda: get_status().get("saved_layer"), TIMEOUT_SECONDS), "precondition: a layer is saved"
assert (cluster.find_leader(), cluster.find_etcd_leader()) == (leader_name, raft_leader_name), "precondition: leaders"
if not IS_CONTROL:
    run_shell(
        f"set -e; ip -n {leader_name} link set eth0 gso_max_segs 1;"
        f"tc -n {leader_name} qdisc add dev eth0 root tbf rate 10gbit burst {MAX_PACKET_BYTES} limit 10000000"
    )
time.sleep(REACTION_SECONDS)
saved_layers = set()
has_reacted = wait_until(lambda: is_saving_or_paused(saved_layers), TIMEOUT_SECONDS, 0.5)
exit_with_verdict(not has_reacted, get_status())
