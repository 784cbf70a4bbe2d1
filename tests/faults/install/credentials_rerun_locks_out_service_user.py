# Bug 145: fixed
"""`paulimesh credentials`, repeated by root to add a worker, keeps the service user from starting a coordinator
machine.

The command rewrites each existing machines/NAME/administrator.token as root with mode 0600. The running supervisor
is unaffected, so the fault appears at the next restart or reboot. Needs root; uid 65534 stands for the service user.
Control: the command is not repeated.
"""

import shutil
import subprocess
import sys

from deployment_helpers import BINARY, IS_CONTROL, Deployment, wait_until

SERVICE_UID = 65534


def start_as_service_user(deployment):
    command = [deployment.directory / "paulimesh", "machine", "start", deployment.path, "--name", "n1", "--background"]
    return subprocess.run(
        command,
        user=SERVICE_UID,
        group=SERVICE_UID,
        extra_groups=[],
        cwd="/",
        capture_output=True,
        text=True,
        timeout=60,
    )


with Deployment(machine_count=1, etcd_count=1) as deployment:
    deployment.directory.chmod(0o755)
    # The checkout may be in a directory that only its owner can enter.
    shutil.copy(BINARY, deployment.directory / "paulimesh")
    (deployment.directory / "data").mkdir()
    subprocess.run(
        ["chown", "-R", str(SERVICE_UID), deployment.directory / "credentials", deployment.directory / "data"],
        check=True,
    )
    assert deployment.initialize_cluster("n1").returncode == 0
    assert start_as_service_user(deployment).returncode == 0
    assert wait_until(deployment.client.is_serving, 30), "the first start failed"
    if not IS_CONTROL:
        deployment.set_machine("n2", 2, ["worker"])
        deployment.write_file()
    deployment.stop_machine("n1")
    process = start_as_service_user(deployment)
    is_serving = bool(process.returncode == 0 and wait_until(deployment.client.is_serving, 30))
    print(f"restart: exit code {process.returncode}, serving {is_serving}; {process.stderr.strip()[-200:]}")
    sys.exit(0 if is_serving else 1)
