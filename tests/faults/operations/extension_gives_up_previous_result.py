# Bug 1642: fixed
"""`extend` with the count of a cancelled extension deletes the previous operator while its disks are missing.

The workers restart with empty directories, as below a missing mount. The extension is repeated, and is cancelled again.
After the directories have returned, `export --previous` fails. With --control the second extension has another count.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from deployment_helpers import IS_CONTROL, Client, build_job, run_binary, wait_until
from replaced_directory_helpers import run_cluster_command

REPEAT = 100000

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
    directory = Path(root, "local")
    client = Client(directory / "cluster.json")
    try:
        run_cluster_command("up", directory)
        (job_id,) = client.compute_results([build_job(cutoff=3e-4)])
        assert client.fetch_document("extend", job_id, "--repeat", REPEAT)
        assert client.fetch_document("cancel", job_id)
        expected = client.run_command("export", job_id, "--previous")
        assert expected.returncode == 0, expected.stderr
        run_cluster_command("down", directory)
        names = [path.name for path in directory.glob("worker-*")]
        for name in names:
            (directory / name).rename(Path(root, name))
        run_cluster_command("up", directory)
        print("lost_data:", wait_until(lambda: client.fetch_document("status", job_id).get("lost_data"), 30))
        extension = client.run_command("extend", job_id, "--repeat", REPEAT + IS_CONTROL)
        print(f"extend: exit code {extension.returncode}, standard error {extension.stderr!r}")
        time.sleep(1)
        print("state:", client.fetch_document("status", job_id)["state"])
        client.run_command("cancel", job_id)
        run_cluster_command("down", directory)
        for name in names:
            shutil.rmtree(directory / name)
            Path(root, name).rename(directory / name)
        print("files on the returned disks:", [path.name for path in directory.glob(f"worker-*/files/*{job_id}*")])
        run_cluster_command("up", directory)
        time.sleep(10)
        print("files 10 s later:", [path.name for path in directory.glob(f"worker-*/files/*{job_id}*")])
        export = client.run_command("export", job_id, "--previous")
        print(f"export --previous: exit code {export.returncode}, {export.stderr.strip()}")
    finally:
        run_binary("cluster", "down", "--directory", directory)
sys.exit(0 if sorted(export.stdout.splitlines()) == sorted(expected.stdout.splitlines()) else 1)
