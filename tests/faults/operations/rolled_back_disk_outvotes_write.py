# Bug 10: fixed
"""A disk that is rolled back below the file system votes, and the member that has the confirmed job is erased.

Needs root, for a loop device in a private mount namespace. n3 is down, and n1 and n2 confirm a job. After a power loss,
n2 returns with an earlier image of its disk, and n1 boots once the other two serve, or after 60 s.

The result must be served. Otherwise n1 must still have the job's record and must not have joined the other two, and
`--force-new-cluster` on n1, with the others stopped, must serve the result.

With --control, n2 keeps its current disk.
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


def wait_for_results(timeout_seconds):
    """Return the errors of the results that are still unreadable after `timeout_seconds`."""
    wait_until(lambda: not deployment.client.list_unreadable_results(expected_points, retry_seconds=5), timeout_seconds)
    return deployment.client.list_unreadable_results(expected_points, retry_seconds=5)


with Deployment() as deployment:
    run_shell("mkdir disk; truncate -s 600M disk.img; mkfs.ext4 -q disk.img; mount -o loop disk.img disk")
    try:
        deployment.machines["n2"]["data_directory"] = "disk"
        deployment.write_file()
        assert deployment.start_cluster()
        deployment.stop_machine("n3")
        time.sleep(6)
        run_shell("fsfreeze -f disk; cp --sparse=always disk.img earlier.img; fsfreeze -u disk")
        expected_points = deployment.client.compute_results([build_job(keeps_operator=False)])
        deployment.kill_machines("n1", "n2")
        time.sleep(1)
        if not IS_CONTROL:
            run_shell("umount disk; mount -o loop earlier.img disk")
        for name in ("n2", "n3"):
            deployment.start_machine(name)
        print("n2 and n3 serve without n1:", bool(wait_until(deployment.client.is_serving, 60)))
        deployment.start_machine("n1")
        deployment.wait_for_vote("n1")
        errors = wait_for_results(30)
        if errors:
            has_joined = deployment.is_learner("n1", "n2") or deployment.read_etcd_keys("n1") is not None
            deployment.stop_cluster()
            has_record = deployment.has_job_record_on_disk("n1", next(iter(expected_points)))
            print(f"the result is not served; n1 has joined: {has_joined}; its disk has the job's record: {has_record}")
            if has_record and not has_joined:
                print(
                    "--force-new-cluster on n1: exit code",
                    deployment.start_machine("n1", "--force-new-cluster").returncode,
                )
                errors = wait_for_results(60)
    finally:
        deployment.stop_cluster()
        run_shell("umount disk")
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
sys.exit(1 if errors else 0)
