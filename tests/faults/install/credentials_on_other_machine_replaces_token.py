# Bug 146: fixed
"""`paulimesh credentials` on a machine that holds only machines/NAME/ silently replaces that machine's administrator
token.

It creates a second authority, keeps the machine's certificate of the first, and exits with 0. After its next restart,
the coordinator rejects the administrator's token whenever it leads. Control: the command is not run there.
"""

import shutil
import sys

from deployment_helpers import IS_CONTROL, Deployment, run_binary, wait_until

with Deployment(machine_count=1, etcd_count=1) as deployment:
    # Step 3 of "Start a cluster": the machine has the deployment file and its own credentials only.
    machine_root = deployment.directory / "machine"
    shutil.copytree(deployment.directory / "credentials/machines/n1", machine_root / "credentials/machines/n1")
    (machine_root / "data").symlink_to(deployment.directory / "data")
    (deployment.directory / "data").mkdir()
    machine_path = shutil.copy(deployment.path, machine_root)
    deployment.start_machine("n1", path=machine_path)
    assert wait_until(deployment.client.is_serving, 30), "the first start failed"
    if not IS_CONTROL:
        print("exit code of `credentials` on the machine:", run_binary("credentials", machine_path).returncode)
    deployment.stop_machine("n1", path=machine_path)
    deployment.start_machine("n1", path=machine_path)
    process = deployment.client.run_command("jobs", retry_seconds=30)
    print(f"`jobs` with the administrator's cluster.json: exit code {process.returncode}; {process.stderr.strip()}")
    sys.exit(1 if process.returncode else 0)
