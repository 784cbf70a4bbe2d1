# Bug 1220: fixed
"""A job is deleted, and a backup that has it replaces the directory of a local cluster whose coordinators still run."""

import subprocess
import tempfile
from pathlib import Path

from deployment_helpers import Client, build_job
from replaced_directory_helpers import delete_directory, run_cluster_command

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
    directory, backup_directory = Path(root) / "local", Path(root) / "backup"
    client = Client(directory / "cluster.json")
    run_cluster_command("up", directory)
    (job_id,) = client.compute_results([build_job()])
    expected_terms = client.run_command("export", job_id).stdout
    assert expected_terms
    run_cluster_command("down", directory)
    subprocess.run(["cp", "-a", directory, backup_directory], check=True)
    run_cluster_command("up", directory)
    assert client.run_command("delete", job_id).returncode == 0
    delete_directory(directory, killed_roles=("etcd", "worker"))
    backup_directory.rename(directory)
    run_cluster_command("down", directory)
    run_cluster_command("up", directory)
    export = client.run_command("export", job_id, retry_seconds=60)
    run_cluster_command("down", directory)
    assert export.stdout == expected_terms, f"the restored job is missing: {export.stderr}"
