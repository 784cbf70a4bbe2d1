# Bug 113: fixed
"""A job stays `running` indefinitely if the data port of its only worker is cut off.

The job keeps its operator. Packets between its worker's port 7701 and the other machines are dropped while it computes;
heartbeats continue. The final operator then cannot be copied. Each copy fails after the link timeout of 6 s and the
leader orders the next one at once, so a copy is always "in progress": the job is neither paused nor recomputed on the
other four workers, the worker is not isolated, and `resume --from-start` does nothing. `--control` cuts no link.
"""

import signal
import sys
import time

from cluster_helpers import build_hubbard_job, start_namespace_cluster, wait_until

OBSERVATION_SECONDS = 75
cluster = start_namespace_cluster(machine_count=5)
job = build_hubbard_job(34, 1e-5, checkpoint={"keep_operator": True})
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", job)["id"]
worker_name = wait_until(lambda: cluster.call_api("GET", path)["workers"], 20, 0.01)[0]
# The job is short, so its worker is paused until the links are cut.
cluster.send_signal(worker_name, signal.SIGSTOP, "worker")
for name in cluster.names if "--control" not in sys.argv else []:
    if name != worker_name:
        cluster.cut_link(name, worker_name, 7701)
status = cluster.call_api("GET", path)
assert status["state"] in ("queued", "running", "paused"), status
assert status["saved_layer"] is None, f"precondition: the job must be active and unsaved after the cut: {status}"
cluster.send_signal(worker_name, signal.SIGCONT, "worker")
start_time = time.monotonic()
while time.monotonic() < start_time + OBSERVATION_SECONDS:
    status = cluster.call_api("GET", path + "?wait=1")
    if status["state"] in ("succeeded", "paused"):
        print(f"the job is {status['state']} after {time.monotonic() - start_time:.0f} s: {status['message']}")
        sys.exit(0)
print("workers:", {worker["name"]: worker["state"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"]})
print(
    f"FAULT: {OBSERVATION_SECONDS} s after the cut of {worker_name}:",
    {key: status[key] for key in ("state", "layer", "layer_count", "saved_layer", "recovery_count", "message")},
)
sys.exit(1)
