# Bug 494: fixed, slow
"""After a leader change, `resume --from-start` discards the saved layer of a job that is `running` and advancing.

The job's workers are down for 7 s. Its retry is ordered, and the leader is killed before it has seen a step of it. The
coordinators are down for 8 s while the job computes. `resume --from-start` is sent meanwhile, and its retries reach the
next leader. openapi.yaml: "from_start does nothing to a job that is queued or running". `--control` lets the first
leader see a step before it is killed.
"""

import json
import os
import signal
import subprocess
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster, wait_for_status
from cluster_helpers import BINARY


def send_signal(prefix, signal_number):
    for name, pid in cluster.pids.items():
        if name.startswith(prefix):
            os.kill(pid, signal_number)


with start_cluster(4, 400) as cluster:
    job = build_chain_job(8, 100_000, 1e-9, resources={"workers": 1}, checkpoint={"interval_seconds": 1, "copies": 3})
    job_id = cluster.submit_job(job)
    wait_for_status(cluster, job_id, lambda status: status["saved_layer"])
    time.sleep(8)
    (lost_name,) = cluster.print_status("before the fault:", job_id)["workers"]
    send_signal("worker", signal.SIGSTOP)
    time.sleep(7)
    live_names = [name for name in cluster.pids if name.startswith("worker") and name != lost_name]
    for name in live_names:
        send_signal(name, signal.SIGCONT)
    (name,) = wait_for_status(cluster, job_id, lambda status: status["workers"])["workers"]
    if not IS_CONTROL:
        send_signal(name, signal.SIGSTOP)  # Stands for a restore or a first step of 1 s.
    time.sleep(3 if IS_CONTROL else 1)
    saved_layer = cluster.print_status("before the leader is killed:", job_id)["saved_layer"]
    send_signal("coordinator", signal.SIGKILL)
    send_signal(name, signal.SIGCONT)
    idle_name = max(set(live_names) - {name})
    send_signal(idle_name, signal.SIGSTOP)  # As if it were on the leader's machine.
    time.sleep(8)
    command = [BINARY, "resume", job_id, "--from-start", "--json", "--timeout", "60"]
    process = subprocess.Popen([*command, "--cluster", cluster.directory / "cluster.json"], stdout=subprocess.PIPE)
    cluster.start_processes()
    response = json.loads(process.communicate()[0])
    print("response:", {key: response[key] for key in ("state", "layer", "saved_layer", "message")})
    time.sleep(1)
    cluster.print_status("1 s later:", job_id)
    send_signal("worker", signal.SIGCONT)
    restart_count = cluster.count_log_events("job_restarted")
exit_with_verdict(
    restart_count > 0, f"{restart_count} restarts; saved_layer {saved_layer} is now {response['saved_layer']}"
)
