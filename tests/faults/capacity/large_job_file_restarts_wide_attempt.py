# Bug 1142: fixed, slow
"""A job file of 16 MiB or more goes to 33 workers at a time, and a worker that waits for 10 s restarts the attempt.

36 workers of one attempt fetch the file at 300 Mbit/s in total. With --control the attempt has 32 workers.
With --slow-holders the limit is 150 Mbit/s, and applies to the leader's reads from the workers that store the file.
"""

import base64
import os
import sys

from storage_cluster import IS_CONTROL, Cluster, run_shell

WORKER_COUNT = 32 if IS_CONTROL else 36
HAS_SLOW_HOLDERS = "--slow-holders" in sys.argv
LIMITED_MBIT_PER_SECOND = 150 if HAS_SLOW_HOLDERS else 300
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
    port_match = "protocol 6 0xff" if HAS_SLOW_HOLDERS else f"sport {leader_port} 0xffff"
    # Only full-sized packets are limited, so heartbeats never wait in the queue.
    run_shell(
        "ip link set lo mtu 16000 && tc qdisc add dev lo root handle 1: htb default 1 && "
        "tc class add dev lo parent 1: classid 1:1 htb rate 100gbit && "
        f"tc class add dev lo parent 1: classid 1:2 htb rate {LIMITED_MBIT_PER_SECOND}mbit && "
        f"tc filter add dev lo parent 1: protocol ip prio 2 u32 match ip {port_match} "
        "match u16 0 0xf000 at 2 flowid 1:1 && "
        f"tc filter add dev lo parent 1: protocol ip prio 3 u32 match ip {port_match} flowid 1:2"
    )
    if HAS_SLOW_HOLDERS:
        run_shell(
            f"tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip sport {leader_port} 0xffff flowid 1:1"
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
