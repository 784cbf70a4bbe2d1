# Bug 194: fixed
"""The member that keeps the writes that the others lack cannot restore them: the other side has deleted their files.

Needs root, for a loop device in a private mount namespace. n3 is down, and n1 and n2 confirm a job with an operator.
After a power loss, n2 returns with an earlier image of its disk and serves with n3. n1 boots later. Its etcd member
stays out, as documented, but its worker registers, and the leader deletes the job's files as unreferenced. The remedy
of docs/operations.md, "That member's data", then restores a job whose operator is on no disk.

The operator must be exported after the remedy. With --control, n1 does not boot before the remedy.
"""

import os
import subprocess
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})


def run_shell(command):
    subprocess.run(command, shell=True, check=True, cwd=deployment.directory)


def count_operator_files():
    return len(list(deployment.get_machine_directory("n1").rglob("*.state")))


with Deployment() as deployment:
    client = deployment.client
    run_shell("mkdir disk; truncate -s 600M disk.img; mkfs.ext4 -q disk.img; mount -o loop disk.img disk")
    try:
        deployment.machines["n2"]["data_directory"] = "disk"
        deployment.write_file()
        assert deployment.start_cluster()
        deployment.stop_machine("n3")
        time.sleep(6)
        run_shell("fsfreeze -f disk; cp --sparse=always disk.img earlier.img; fsfreeze -u disk")
        (job_id,) = client.compute_results([build_job()])
        expected_export = client.run_command("export", job_id)
        assert expected_export.returncode == 0, expected_export.stderr
        deployment.kill_machines("n1", "n2")
        time.sleep(1)
        print("operator files on n1:", count_operator_files())
        run_shell("umount disk; mount -o loop earlier.img disk")
        for name in ("n2", "n3"):
            deployment.start_machine(name)
        print("n2 and n3 serve without n1:", bool(wait_until(client.is_serving, 60)))
        if not IS_CONTROL:
            deployment.start_machine("n1")
            wait_until(lambda: count_operator_files() == 0, 30)
        print("operator files on n1 before the remedy:", count_operator_files())

        deployment.stop_cluster()
        assert deployment.start_machine("n1", "--force-new-cluster").returncode == 0
        for name in ("n2", "n3"):
            deployment.erase_etcd_data(name)
        assert deployment.start_cluster(60)
        export = client.run_command("export", job_id, retry_seconds=10)
    finally:
        deployment.stop_cluster()
        run_shell("umount disk")
    print(f"export after the remedy: exit code {export.returncode} {export.stderr.strip()}")
is_intact = sorted(export.stdout.splitlines()) == sorted(expected_export.stdout.splitlines())
sys.exit(0 if export.returncode == 0 and is_intact else 1)
