# Bug 462: fixed, slow
"""The release check of `cluster up` counts the workers that the same call removes, so no job runs afterwards.

Needs PAULIMESH_OTHER_BINARY. The coordinators and the last worker of an earlier release die, and the newer
`cluster up --workers 2` must refuse, or leave a cluster that computes. `--control` keeps three workers.
"""

import json
import os
import signal
import tempfile
from pathlib import Path

from deployment_helpers import BINARY, IS_CONTROL, Client, build_job, run_binary, wait_until


def run_cluster_up(binary, worker_count):
    options = ("--directory", directory, "--threads", 1, "--memory", "300MiB", "--workers", worker_count)
    return run_binary("cluster", "up", *options, binary=binary)


with tempfile.TemporaryDirectory() as directory:
    config_path = Path(directory) / "cluster.json"
    try:
        assert run_cluster_up(os.environ["PAULIMESH_OTHER_BINARY"], 3).returncode == 0
        entries = json.loads(config_path.read_text())["processes"]
        pids = [entry["pid"] for entry in entries if entry["name"].startswith(("coordinator", "worker-2"))]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        assert wait_until(lambda: not any(Path(f"/proc/{pid}/exe").exists() for pid in pids), 60)
        start = run_cluster_up(BINARY, 3 if IS_CONTROL else 2)
        if "cluster down" not in start.stderr:
            assert start.returncode == 0, start
            client = Client(config_path)
            job_id = client.submit_job(build_job())
            result = client.run_command("result", job_id, "--wait", timeout_seconds=25)
            assert result.returncode == 0, client.run_command("status", job_id).stdout
        print("OK")
    finally:
        run_binary("cluster", "down", "--directory", directory)
