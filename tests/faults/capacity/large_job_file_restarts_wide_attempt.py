# Bug 1142: open, slow
"""A job file of 16 MiB or more goes to 33 workers at a time, and a worker that waits for 10 s restarts the attempt.

36 workers of one attempt fetch the file at 300 Mbit/s in total. With --control the attempt has 32 workers.
"""

import base64
import os
import sys

from storage_cluster import IS_CONTROL, Cluster, run_shell

WORKER_COUNT = 32 if IS_CONTROL else 36
TIMEOUT_SECONDS = 90
comment = base64.b64encode(os.urandom(17 << 20)).decode()  # It stands for a circuit that compresses to 17 MiB.
JOB = {
    "qubits": 2,
    "circuit": {"qasm_source": f"qubit[2] q; rx(0.3) q[0]; // {comment}\n"},
    "initial_states": ["00"],
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "truncation": {"cutoff": 0},
    "resources": {"workers": WORKER_COUNT},
}

with Cluster(worker_count=WORKER_COUNT, memory="600MiB") as cluster:
    leader_port = cluster.config["coordinators"][int(cluster.find_leader()[-1])].rsplit(":", 1)[1]
    # Only the leader's full-sized packets are limited, so heartbeats never wait in the queue.
    run_shell(
        "ip link set lo mtu 16000 && tc qdisc add dev lo root handle 1: htb default 1 && "
        "tc class add dev lo parent 1: classid 1:1 htb rate 100gbit && "
        "tc class add dev lo parent 1: classid 1:2 htb rate 300mbit && "
        f"tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport {leader_port} 0xffff "
        "match u16 0 0xf000 at 2 flowid 1:1 && "
        f"tc filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport {leader_port} 0xffff flowid 1:2"
    )
    job_id = cluster.submit_job(JOB)
    status = cluster.wait_for_job(job_id, TIMEOUT_SECONDS)
    for event in cluster.list_log_events(
        "coordinator", "attempt_started", "recovery_started", "worker_isolated", "job_finished"
    ):
        print(event["time"][11:19], event["event"], event.get("worker_count") or event.get("reason", "")[:150])
    print(status["state"], status["message"][:200])
has_fault = status["state"] != "succeeded" or status["recovery_count"] > 0
print(f"{'FAULT' if has_fault else 'OK'}: the job is {status['state']} after {status['recovery_count']} recoveries")
sys.exit(has_fault)
