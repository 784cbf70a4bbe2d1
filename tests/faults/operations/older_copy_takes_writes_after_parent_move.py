# Bug 1643: fixed
"""Bug 1600 remains if the parent of a running local cluster is moved to another file system. No daemon crashes.

`cluster down` in an older copy takes the coordinators' open files, and stops them. The moved cluster then lacks a job
that ended during the move. With --control, no command runs in the older copy.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from deployment_helpers import IS_CONTROL, Client, build_job, run_binary, wait_until
from replaced_directory_helpers import delete_directory, run_cluster_command

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
    parent, new_parent, older_directory = (Path(root, name) for name in ("first", "second", "older"))
    directory = parent / "local"
    client = Client(directory / "cluster.json")
    try:
        run_cluster_command("up", directory)
        subprocess.run(["cp", "-a", directory, older_directory])
        expected_points = client.compute_results([build_job(1)])
        subprocess.run(["cp", "-a", parent, new_parent])
        expected_points |= client.compute_results([build_job(2)])
        delete_directory(directory, ())
        for path in parent.glob("*.retained-*"):
            assert wait_until(lambda path=path: shutil.rmtree(path, ignore_errors=True) or not path.exists(), 10)
        if not IS_CONTROL:
            run_cluster_command("down", older_directory)
        start = run_binary("cluster", "up", "--directory", new_parent / "local")
        print(f"start in the new path: exit code {start.returncode}, {start.stderr.strip()[-300:]}")
        errors = Client(new_parent / "local/cluster.json").list_unreadable_results(expected_points, 10)
        print("unreadable results:", errors)
    finally:
        for path in (new_parent / "local", older_directory):
            run_binary("cluster", "down", "--directory", path)
sys.exit(1 if errors else 0)
