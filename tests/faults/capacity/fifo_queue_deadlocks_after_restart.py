# Bug 257: fixed
"""With `--policy fifo`, a restart of the cluster during a job's second point stops the whole queue for good.

The job has two points and `keep_operator`, so both runs have a checkpoint. After `cluster down` and `cluster up`, no
attempt starts, although all workers are up and idle and no job is paused. `--control` uses the policy `fair`, and
`--no-restart` leaves out the restart.
"""

import subprocess
import sys

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster, wait_for_status
from cluster_helpers import BINARY, wait_until

job = build_chain_job(9, 150, [1e-2, 1e-9], checkpoint={"keep_operator": True, "interval_seconds": 0.3})
with start_cluster(2, 256, f"--coordinator-option=--policy={'fair' if IS_CONTROL else 'fifo'}") as cluster:
    job_id = cluster.submit_job(job)
    wait_for_status(cluster, job_id, lambda status: status["finished_run_count"] == 1 and status["saved_layer"])
    cluster.print_status("before the restart", job_id)
    if "--no-restart" not in sys.argv:
        subprocess.run([BINARY, "cluster", "down", "--directory", cluster.directory], check=True, capture_output=True)
        cluster.start_processes()
    later_job_id = cluster.submit_job(build_chain_job(4, 1, 1e-3))

    def is_second_point_started():
        status = cluster.get_status(job_id)
        return status.get("state") == "succeeded" or (status.get("finished_run_count") == 1 and status["workers"])

    has_started = wait_until(is_second_point_started, 45)
    if has_started:
        for waiting_id in (job_id, later_job_id):
            cluster.wait_for_job(waiting_id, 200)
    states = [cluster.print_status("at the end", item)["state"] for item in (job_id, later_job_id)]
    print("workers:", [worker["state"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"]])
exit_with_verdict(states != ["succeeded"] * 2, f"states of the job and of a later one: {states}")
