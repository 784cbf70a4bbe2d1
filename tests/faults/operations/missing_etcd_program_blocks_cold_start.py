# Bug 16: fixed
"""One machine whose etcd cannot be started keeps the two healthy etcd machines waiting after a cold start.

n1's `etcd_program` has disappeared while the cluster was stopped. Its supervisor reports the most advanced log, but
never starts the member. The others wait for it without a timeout, although they would start after 10 s if n1 were off.

With --control, n1's supervisor is not started.
"""

import shutil
import subprocess
import sys

from deployment_helpers import BINARY, IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    program = deployment.directory / "etcd"
    program.symlink_to(shutil.which("etcd"))
    deployment.machines["n1"]["etcd_program"] = str(program)
    deployment.write_file()
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(keeps_operator=False)])
    for name in ("n3", "n2", "n1"):
        deployment.stop_machine(name)
    program.unlink()
    if not IS_CONTROL:
        # As under systemd, since --background refuses a missing program.
        command = [BINARY, "machine", "start", deployment.path, "--name", "n1"]
        supervisor = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        assert wait_until(lambda: deployment.list_pids("n1")["supervisor"] == supervisor.pid, 120)
    for name in ("n2", "n3"):
        print(name, "machine start: exit code", deployment.start_machine(name).returncode)
    is_serving = bool(wait_until(deployment.client.is_serving, 50))
    assert IS_CONTROL or supervisor.poll() is None
    print(
        f"serves within 50 s: {is_serving}; unreadable results: "
        f"{deployment.client.list_unreadable_results(expected_points)}"
    )
sys.exit(0 if is_serving else 1)
