# Bug 1641: fixed
"""`cluster up` in a backup imports the deletion of its job if the deleted original's coordinators still run.

A running cluster is copied to `backup`, a job is deleted, and the cluster's directory is deleted without `cluster
down`. The manual says that such a copy, at any path, counts as a restored backup. With --control, the coordinators are
killed first.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from deployment_helpers import IS_CONTROL, Client, build_job, run_binary, wait_until
from replaced_directory_helpers import delete_directory, run_cluster_command

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
    directory, backup_directory = Path(root, "local"), Path(root, "backup")
    client = Client(directory / "cluster.json")
    try:
        run_cluster_command("up", directory)
        expected_points = client.compute_results([build_job(1)])
        (job_id,) = expected_points
        subprocess.run(["cp", "-a", directory, backup_directory])
        assert wait_until(lambda: len(list(Path(root).glob("*.retained-*/etcd-*/member/snap/db"))) == 3, 60)
        assert client.run_command("delete", job_id).returncode == 0
        time.sleep(2)
        delete_directory(directory, ("coordinator",) if IS_CONTROL else ())
        start = run_binary("cluster", "up", "--directory", backup_directory)
        print(f"start in the backup: exit code {start.returncode}, {start.stderr.strip()}")
        errors = Client(backup_directory / "cluster.json").list_unreadable_results(expected_points, 10)
        print("unreadable results:", errors)
        time.sleep(10)
        print("the job's files in the backup:", len(list(backup_directory.glob(f"worker-*/files/*{job_id}*"))))
    finally:
        for path in (directory, backup_directory):
            run_binary("cluster", "down", "--directory", path)
sys.exit(1 if errors else 0)
