# Bug 1141: fixed, slow
"""The leader's machine loses its network for 3.5 s, and all runs on all other machines restart.

The leader evicts every worker after 3 s of silence, within its lease of 4 s, and is still the leader when the network
returns. The job runs on n4 and n5, which have no fault. With --control the outage lasts until another coordinator
leads, and the job is not interrupted. --seconds=N sets another duration.
"""

import json
import sys
import time

from cluster_helpers import run_shell, start_namespace_cluster, wait_until
from deployment_helpers import IS_CONTROL

OUTAGE_SECONDS = next((float(argument[10:]) for argument in sys.argv if argument.startswith("--seconds=")), 3.5)
JOB = {
    "qubits": 2,
    "circuit": {
        "gates": [{"pauli": "X0", "angle": 0.3}, {"pauli": "Z0 Z1", "angle": 0.4}, {"pauli": "X1", "angle": 0.2}],
        "repeat": 400000,
    },
    "initial_states": ["00"],
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "truncation": {"cutoff": 0},
    "symmetry": False,
    "resources": {"workers": 2},
}
cluster = start_namespace_cluster(machine_count=5, disk_mib=400)


def get_status():
    return cluster.call_api("GET", f"/v1/jobs/{job_id}")


def list_attempt_starts():
    lines = [line for path in cluster.directory.glob("n?/n?/logs/*-coordinator.log") for line in path.open()]
    return [json.loads(line) for line in lines if '"attempt_started"' in line]


for name in cluster.names[:3]:
    cluster.call_api("POST", f"/v1/workers/{name}/drain")
leader = wait_until(cluster.find_leader, 60)
other_name = "n2" if leader == "n1" else "n1"
if (raft_leader := wait_until(cluster.find_etcd_leader, 60)) != leader:
    member_id = cluster.call_etcd(leader, "maintenance/status", {})["header"]["member_id"]
    cluster.call_etcd(raft_leader, "maintenance/transfer-leadership", {"targetID": member_id})
job_id = cluster.call_api("POST", "/v1/jobs", JOB)["id"]
assert wait_until(lambda: get_status()["layer"] > 20000, 60)
print(f"the leader is {leader}; before the outage:", {key: get_status()[key] for key in ("layer", "workers")})
rules = [
    f"{side} {cluster.get_host(leader)} iif v{name} blackhole" for side in ("from", "to") for name in cluster.names
]
run_shell("; ".join(f"ip rule add {rule}" for rule in rules))
if IS_CONTROL:
    assert wait_until(lambda: cluster.send_request("GET", "/v1/jobs", name=other_name, timeout_seconds=1)[0] == 200, 60)
else:
    time.sleep(OUTAGE_SECONDS)
run_shell("; ".join(f"ip rule del {rule}" for rule in rules))
wait_until(lambda: len(list_attempt_starts()) > 1, 15)
restarts = [event["layer"] for event in list_attempt_starts()[1:]]
print(
    f"{'FAULT' if restarts else 'OK'}: restarts from the layers {restarts}, recovery_count "
    f"{get_status()['recovery_count']}, and the leader is {wait_until(cluster.find_leader, 30)}"
)
sys.exit(bool(restarts))
