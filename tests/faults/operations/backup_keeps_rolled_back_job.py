# Bug 1224: fixed
"""A job is rolled back from a weekly backup, after which each daily backup exits with 1. No data is lost.

With --control the job is not rolled back.
"""

import sys
import tempfile
from pathlib import Path

from deployment_helpers import IS_CONTROL, Client, build_job, wait_until
from replaced_directory_helpers import run_cluster_command

JOB = build_job(steps=1, cutoff=1e-5, resources={"partitions": 1, "partition_capacity": 1000})

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
    directory, weekly_directory, daily_directory = (Path(root) / name for name in ("local", "weekly", "daily"))
    client = Client(directory / "cluster.json")
    run_cluster_command("up", directory)
    (job_id,) = client.compute_results([JOB])
    assert client.run_command("backup", weekly_directory).returncode == 0
    assert client.run_command("extend", job_id, "--repeat", 50).returncode == 0
    assert wait_until(lambda: client.fetch_document("status", job_id)["state"] == "refused", 30)
    assert client.run_command("backup", daily_directory).returncode == 0
    if not IS_CONTROL:
        assert client.run_command("delete", job_id).returncode == 0
        assert client.run_command("restore", weekly_directory).returncode == 0
    print("state:", client.fetch_document("status", job_id)["state"])
    processes = [client.run_command("backup", daily_directory) for _ in range(2)]
    run_cluster_command("down", directory)
    if processes[-1].returncode != 0:
        sys.exit(f"FAULT: the backup exits with {processes[-1].returncode}: {processes[-1].stderr}")
