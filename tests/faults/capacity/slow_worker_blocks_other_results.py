# Bug 485: fixed, slow
"""Results on a worker with a slow link occupy the leader's task threads, so another user's job stays `running`.

The link of n5 sends 2 Mbit/s. Some of Alice's results are files on n5. Bob's is on a worker with an intact link.
His job must end or be paused within 30 s of its last step. `--control` limits no link. Needs root.
"""

import random
import time
from collections import Counter

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import run_shell, start_namespace_cluster, wait_until

JOB_COUNT, STALL_SECONDS = 40, 30


def list_batch_jobs():
    return cluster.call_api("GET", "/v1/jobs?user=alice&limit=1000")["jobs"]


cluster = start_namespace_cluster(machine_count=5, disk_mib=400)
for name in cluster.names[:3]:  # Only raises the share of the jobs that n5 computes.
    cluster.call_api("POST", f"/v1/workers/{name}/drain")
if not IS_CONTROL:
    run_shell(
        "set -e; ip -n n5 link set eth0 gso_max_segs 1;"
        "tc -n n5 qdisc add dev eth0 root tbf rate 2mbit burst 8k limit 60k"
    )
states = ["".join(random.Random(index).choices("01+-rl", k=3)) for index in range(600)]
for index in range(JOB_COUNT):
    cluster.call_api("POST", "/v1/jobs?user=alice", build_chain_job(3, 700 + index, 1e-6, initial_states=states))
wait_until(lambda: all(job["progress"] == 1 for job in list_batch_jobs()), 20, 0.5)
for name in cluster.names[:3]:
    cluster.call_api("POST", f"/v1/workers/{name}/undrain")
cluster.call_api("POST", "/v1/workers/n5/drain")  # Keeps Bob's job off n5.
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
