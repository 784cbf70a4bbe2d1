# Bug 485: fixed, slow
"""Results on a worker with a slow link occupy the leader's task threads, so another user's job stays `running`.

The link of n5 sends 2 Mbit/s. Some of Alice's results are files on n5. Bob's is on a worker with an intact link.
His job must end or be paused within 30 s of its last step. `--control` limits no link. Needs root.
"""

import random
import sys
import time
from collections import Counter

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import run_shell, start_namespace_cluster, wait_until

HAS_SEVERAL_SLOW_WORKERS = "--several-workers" in sys.argv
FAST_WORKER_COUNT, SLOW_WORKER_COUNT = 4, 4 if HAS_SEVERAL_SLOW_WORKERS else 1
JOB_COUNT, COMPUTE_SECONDS, DRAINED_COUNT = (60, 90, 4) if HAS_SEVERAL_SLOW_WORKERS else (40, 20, 3)
STALL_SECONDS = 30


def list_batch_jobs():
    return cluster.call_api("GET", "/v1/jobs?user=alice&limit=1000")["jobs"]


cluster = start_namespace_cluster(machine_count=FAST_WORKER_COUNT + SLOW_WORKER_COUNT, disk_mib=400)
slow_names = cluster.names[FAST_WORKER_COUNT:]
for name in cluster.names[:DRAINED_COUNT]:  # Only raises the share of the jobs that the slow workers compute.
    cluster.call_api("POST", f"/v1/workers/{name}/drain")
for name in () if IS_CONTROL else slow_names:
    run_shell(
        f"set -e; ip -n {name} link set eth0 gso_max_segs 1;"
        f"tc -n {name} qdisc add dev eth0 root tbf rate 2mbit burst 8k limit 60k"
    )
states = ["".join(random.Random(index).choices("01+-rl", k=3)) for index in range(600)]
for index in range(JOB_COUNT):
    cluster.call_api("POST", "/v1/jobs?user=alice", build_chain_job(3, 700 + index, 1e-6, initial_states=states))
wait_until(lambda: all(job["progress"] == 1 for job in list_batch_jobs()), COMPUTE_SECONDS, 0.5)
for name in cluster.names[:DRAINED_COUNT]:
    cluster.call_api("POST", f"/v1/workers/{name}/undrain")
for name in slow_names:  # Keeps Bob's job off them.
    cluster.call_api("POST", f"/v1/workers/{name}/drain")
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs?user=bob", build_chain_job(3, 600, 1e-6))["id"]
assert wait_until(lambda: cluster.call_api("GET", path)["progress"] == 1, 60), "precondition: Bob's job is computed"
start_time = time.monotonic()
wait_until(lambda: cluster.call_api("GET", path)["state"] != "running", 2 * STALL_SECONDS)
duration, job = time.monotonic() - start_time, cluster.call_api("GET", path)
worker_states = [worker["state"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"]]
exit_with_verdict(
    duration > STALL_SECONDS + 5,
    f"{duration:.0f} s after its last step Bob's job is {job['state']} ({job['message']!r}); workers: {worker_states}; "
    f"Alice's jobs: {Counter(job['state'] for job in list_batch_jobs())}",
)
