# Bug 505: fixed, slow
"""`mv demo demo-old` beside a running local cluster, and `cluster up` of a new one in `demo`.

Either the earlier workers lock the new `files` directories and `cluster up` fails, or `cluster down` in `demo-old`
exits with 0 and stops nothing. With --control the first cluster is down before the rename.
"""

import subprocess
import tempfile
import time
from pathlib import Path

from deployment_helpers import IS_CONTROL, Client, run_binary
from storage_cluster import build_long_result_job


def run_cluster_command(action, directory):
    options = ("--threads", 1, "--memory", "400MiB", "--timeout", 40) if action == "up" else ()
    process = run_binary("cluster", action, "--directory", directory, *options)
    print(action, directory.name, process.returncode, process.stderr[:300], process.stderr[-300:])
    return process.returncode


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
    directory, renamed_directory = Path(root) / "demo", Path(root) / "demo-old"
    assert run_cluster_command("up", directory) == 0
    expected_points = Client(directory / "cluster.json").compute_results([build_long_result_job(1)])
    if IS_CONTROL:
        run_cluster_command("down", directory)
    directory.rename(renamed_directory)
    time.sleep(3)
    exit_codes = [run_cluster_command("up", directory)]
    time.sleep(3)
    exit_codes += [run_cluster_command("down", path) for path in (renamed_directory, directory)]
    lines = subprocess.run(["ps", "-e", "-ww", "-o", "args="], capture_output=True, text=True).stdout.splitlines()
    daemon_count = sum(root in line for line in lines)
    print("daemons after both `cluster down`:", daemon_count)
    exit_codes.append(run_cluster_command("up", renamed_directory))
    errors = Client(renamed_directory / "cluster.json").list_unreadable_results(expected_points, retry_seconds=20)
    run_cluster_command("down", renamed_directory)
    assert not any([daemon_count, *exit_codes, errors]), (daemon_count, exit_codes, errors)
