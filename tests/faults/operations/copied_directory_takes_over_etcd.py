# Bug 5: fixed
"""`cluster up` on a copy of a local cluster's directory erases the copy's etcd data and evicts the original's members.

The directory is copied while the cluster is down, as a backup. The original runs again, and a job is deleted from it by
mistake. `cluster up --directory COPY`, to read that job from the backup, finds the original's quorum on the same ports.
It removes the original's members, erases its own and joins in their place. The deleted job must remain in the copy. The
original must serve before and after `cluster down` on the copy, restart, and keep a job that it confirmed meanwhile.

With --control, the original is down while the copy runs.
"""

import shutil
import subprocess
import sys
import tempfile

from deployment_helpers import IS_CONTROL, Client, build_job, run_binary, wait_until

root = tempfile.mkdtemp(prefix="paulimesh-operations-")
original, backup = f"{root}/original", f"{root}/backup"
client = Client(f"{original}/cluster.json")


def start_cluster(directory):
    return run_binary(
        "cluster", "up", "--directory", directory, "--workers", 2, "--threads", 1, "--memory", "300MiB", "--timeout", 30
    )


def stop_cluster(directory):
    run_binary("cluster", "down", "--directory", directory)


try:
    assert start_cluster(original).returncode == 0
    backup_points = client.compute_results([build_job(0)])
    stop_cluster(original)
    subprocess.run(["cp", "-a", original, backup], check=True)
    assert start_cluster(original).returncode == 0
    assert client.run_command("delete", *backup_points).returncode == 0
    if IS_CONTROL:
        stop_cluster(original)
    process = start_cluster(backup)
    print(f"cluster up on the copy: exit code {process.returncode}; {process.stderr[:70]}")
    if IS_CONTROL:
        stop_cluster(backup)
        start_cluster(original)
    later_points = client.compute_results([build_job(1)]) if wait_until(client.is_serving, 20) else {}
    stop_cluster(backup)
    is_original_serving = bool(later_points and wait_until(client.is_serving, 20))
    print("the original serves before and after `cluster down` on the copy:", is_original_serving)
    stop_cluster(original)

    start_cluster(backup)
    backup_errors = Client(f"{backup}/cluster.json").list_unreadable_results(backup_points)
    stop_cluster(backup)
    restart_exit_code = start_cluster(original).returncode
    print("cluster up on the original alone: exit code", restart_exit_code)
    original_errors = client.list_unreadable_results(later_points)
    print(
        f"unreadable in the backup: {backup_errors}\nunreadable in the original, of {len(later_points)}: "
        f"{original_errors}"
    )
finally:
    stop_cluster(backup)
    stop_cluster(original)
    shutil.rmtree(root)
sys.exit(1 if backup_errors or original_errors or not is_original_serving or restart_exit_code != 0 else 0)
