# Bug 466: fixed
"""A parent directory of a running `cluster up` cluster is renamed. With --control the cluster is down meanwhile.

The workers create the previous path again, report `up`, and confirm results there. After `cluster down` and
`cluster up` in the renamed directory, those results are unreadable.
"""

import shutil
import tempfile
import time
from pathlib import Path

from deployment_helpers import IS_CONTROL, Client, run_binary
from storage_cluster import build_long_result_job


def run_cluster_command(action, directory, *options):
    process = run_binary("cluster", action, "--directory", directory, *options)
    assert process.returncode == 0, process.stderr


root = Path(tempfile.mkdtemp(prefix="paulimesh-operations-"))
old_directory, directory = root / "project/demo", root / "project-2027/demo"
run_cluster_command("up", old_directory, "--threads", 1, "--memory", "400MiB")
if IS_CONTROL:
    run_cluster_command("down", old_directory)
old_directory.parent.rename(directory.parent)
try:
    time.sleep(3)
    assert not old_directory.exists()
    run_cluster_command("up", directory)  # Updates the paths in cluster.json.
    client = Client(directory / "cluster.json")
    expected_points = client.compute_results([build_long_result_job(1)])
    print(client.get_worker_states(), "files at the previous path:", len(list(old_directory.glob("*/files/[!_]*"))))
    run_cluster_command("down", directory)
    run_cluster_command("up", directory)
    errors = client.list_unreadable_results(expected_points, retry_seconds=60)
    assert not errors, errors
finally:
    run_binary("cluster", "down", "--directory", directory)
    shutil.rmtree(root)
