# Bug 1223: fixed, slow
"""A job ends between the copy and the deletion of a running local cluster's directory. The copy then gets its path."""

import subprocess
import sys
import tempfile
from pathlib import Path

from deployment_helpers import Client, build_job
from replaced_directory_helpers import delete_directory, run_cluster_command

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
    directory, copy_directory = Path(root) / "local", Path(root) / "copy"
    client = Client(directory / "cluster.json")
    run_cluster_command("up", directory)
    subprocess.run(["cp", "-a", directory, copy_directory], check=False)  # A daemon may rename a file meanwhile.
    (job_id,) = client.compute_results([build_job()])
    delete_directory(directory, killed_roles=("etcd", "worker"))
    copy_directory.rename(directory)
    run_cluster_command("up", directory)
    job_list = client.run_command("jobs", "--all", "--json", retry_seconds=60)
    run_cluster_command("down", directory)
    assert job_list.returncode == 0, job_list.stderr
    if job_id not in job_list.stdout:
        sys.exit("FAULT: the confirmed job is missing")
