# Bug 1152: fixed
"""`extend --repeat N`, `cancel`, and the same `extend` again: the last exits with 0, and the job stays cancelled.

With --control the second extension has N + 1 repetitions.
"""

import json
import subprocess
import sys

from cluster_helpers import BINARY, LocalCluster, build_hubbard_job

REPEAT = 5000


def run_command(*arguments):
    command = [BINARY, *map(str, arguments), "--cluster", cluster.directory / "cluster.json", "--json"]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


with LocalCluster("--workers", "2", "--threads", "1", "--memory", "400M") as cluster:
    job_id = cluster.submit_job(build_hubbard_job(2, 1e-5, checkpoint={"keep_operator": True}))
    cluster.wait_for_job(job_id, 60)
    run_command("extend", job_id, "--repeat", REPEAT)
    run_command("cancel", job_id)
    state = run_command("extend", job_id, "--repeat", REPEAT + ("--control" in sys.argv))["state"]
    run_command("cancel", job_id)

if state == "cancelled":
    sys.exit("FAULT: `extend` exited with 0, and the job is still cancelled")
