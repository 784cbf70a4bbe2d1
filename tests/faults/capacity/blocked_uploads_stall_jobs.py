# Bug 482: fixed
"""A worker that drops jumbo frames blocks each upload of a large result for 27 s, and jobs stay `running` over 30 s.

Worker n5 has a wrong MTU, so handshakes and heartbeats pass. The leader uploads results above 512 KiB to two workers
that a hash selects. It neither avoids n5 after a timeout nor reports the wait. After its last step, each job must end
or be paused within 30 s. `--control` drops no packets. Needs root.
"""

import random
import signal
import time

from capacity_helpers import IS_CONTROL, build_chain_job, drop_large_packets, exit_with_verdict
from cluster_helpers import run_shell, start_namespace_cluster, wait_until

JOB_COUNT, STALL_SECONDS = 24, 35


def get_incarnation():
    return cluster.call_api("GET", "/v1/cluster")["workers"][4]["incarnation"]


def find_stalled_or_last_job():
    jobs, now = cluster.call_api("GET", "/v1/jobs")["jobs"], time.monotonic()
    for job in jobs:
        if job["state"] != "running" or job["progress"] < 1:
            computed_times.pop(job["id"], None)
        elif now > computed_times.setdefault(job["id"], now) + STALL_SECONDS:
            return job
    return all(job["state"] == "succeeded" for job in jobs) and jobs[0]


cluster, computed_times = start_namespace_cluster(machine_count=5, disk_mib=400), {}
for name in cluster.names:
    run_shell(f"ip link set v{name} mtu 9000 && ip -n {name} link set eth0 mtu 9000")
if not IS_CONTROL:
    drop_large_packets("n5", 4000)
# Only new connections use the new MTU.
incarnation = get_incarnation()
cluster.send_signal("n5", signal.SIGKILL, "worker")
assert wait_until(lambda: get_incarnation() != incarnation, 120), "precondition: the worker restarts"
states = ["".join(random.Random(index).choices("01+-rl", k=3)) for index in range(150)]
for index in range(JOB_COUNT):
    cluster.call_api("POST", "/v1/jobs", build_chain_job(3, 700 + index, 1e-6, initial_states=states))
job = wait_until(find_stalled_or_last_job, 300, 0.5)
assert job, "precondition: the jobs end or stall"
worker_states = [worker["state"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"]]
exit_with_verdict(
    job["state"] == "running", f"a job is {job['state']} with the message {job['message']!r}; workers: {worker_states}"
)
