# Bug 14: fixed
"""After `chown -R` on a stopped machine's data, two of three etcd machines never start without the third.

The command changes no byte, only the change time of `identity-anchor`, so the disk counts as restored from a file copy.
An operator runs it after a supervisor was started as root (operations.md, "systemd and Slurm"). Control: no `chown`.
"""

import os
import subprocess
import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    assert deployment.start_cluster(), "the cluster did not start"
    deployment.client.compute_results([build_job()])
    deployment.stop_cluster()
    if not IS_CONTROL:
        subprocess.run(["chown", "-R", str(os.getuid()), deployment.get_machine_directory("n1")], check=True)
    for name in ("n1", "n2"):
        deployment.start_machine(name)
    is_serving = bool(wait_until(deployment.client.is_serving, 45))
    print(
        f"n1 and n2 serve within 45 s: {is_serving}; last line of n1's supervisor: "
        f"{deployment.read_log('n1').splitlines()[-1]}"
    )
    sys.exit(0 if is_serving else 1)
