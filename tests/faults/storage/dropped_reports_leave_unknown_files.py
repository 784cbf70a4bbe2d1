# Bug 1623: open, slow
"""A worker drops the reports of finished points, and their operators then stay on its disk as unknown files.

A sweep with `keep_operator` runs while the second of two workers is down, so no point can be saved. The leader is
killed, and the worker returns. After the job has succeeded, the cluster must have no unknown files.

With --control, the leader is not killed.
"""

import collections
import random
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, run_locally, wait_until

POINT_COUNT = 200
generator = random.Random(0)
gates = [{"pauli": "X0", "angle": 0.3}, {"pauli": "Z0 Z1", "angle": 0.4}, {"pauli": "X1", "angle": 0.2}]
job = {
    "qubits": 4,
    "truncation": {"cutoff": 0},
    "circuit": {"gates": gates, "repeat": 30},
    "observables": [
        {"name": f"point-{index}", "terms": [{"pauli": "Z0", "coefficient": 1 + index / 1000}]}
        for index in range(POINT_COUNT)
    ],
    "initial_states": ["".join(generator.choices("01+-rl", k=4)) for _ in range(100)],
    "resources": {"workers": 1},
    "checkpoint": {"keep_operator": True},
}
with Cluster(worker_count=2, memory="128MiB") as cluster:
    cluster.kill_process("worker-1")
    assert wait_until(lambda: cluster.get_worker_status("worker-1")["state"] == "down", 30)
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: len(cluster.list_holders("*.terms")) >= 150, 90), "precondition: 150 points end"
    if not IS_CONTROL:
        cluster.kill_process(cluster.find_leader())
        time.sleep(6)
    cluster.restart_process("worker-1")
    result = cluster.get_result(job_id, 90)
    assert result.get("points") == run_locally(job)["points"], cluster.get_status(job_id)
    time.sleep(3)
    start_counts = collections.Counter(
        event["run"] for event in cluster.list_log_events("coordinator", "attempt_started")
    )
    print(f"{sum(count > 1 for count in start_counts.values())} of {POINT_COUNT} points were started again")
    print("files:", collections.Counter(name.split(".")[1] for name in cluster.list_holders("[!_]*")))
    print(cluster.run_command("workers").stderr)
    if cluster.get_cluster_status()["unknown_job_count"]:
        sys.exit("FAULT: the cluster keeps unknown files")
