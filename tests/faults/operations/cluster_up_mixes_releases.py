# Bug 443: open
"""`cluster up` of a newer release restarts dead coordinators beside the earlier workers, and no job runs any more.

Needs PAULIMESH_34BEFEF_BINARY. The command must be refused, and work after the `cluster down` that it names.
"""

import json
import os
import shutil
import signal
import tempfile
from pathlib import Path

from deployment_helpers import BINARY, Client, build_job, run_binary, wait_until


def run_cluster_up(binary):
    options = ("--directory", directory, "--threads", 1, "--memory", "300MiB", "--workers", 2)
    return run_binary("cluster", "up", *options, binary=binary, timeout_seconds=180)


def kill_coordinators():
    pids = [
        entry["pid"] for entry in json.loads(config_path.read_text())["processes"] if entry["role"] == "coordinator"
    ]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert wait_until(lambda: not any(Path(f"/proc/{pid}/exe").exists() for pid in pids), 120)


with tempfile.TemporaryDirectory() as directory:
    config_path = Path(directory) / "cluster.json"
    client = Client(config_path)
    try:
        assert run_cluster_up(os.environ["PAULIMESH_34BEFEF_BINARY"]).returncode == 0
        assert run_cluster_up(BINARY).returncode == 0, "a call that starts no daemon is allowed"
        kill_coordinators()
        start = run_cluster_up(BINARY)
        if start.returncode == 0:
            print(client.run_command("result", client.submit_job(build_job()), "--wait", timeout_seconds=30).stderr)
        assert start.returncode == 1, start
        assert "cluster down" in start.stderr, start
        assert run_binary("cluster", "down", "--directory", directory).returncode == 0
        assert run_cluster_up(BINARY).returncode == 0
        kill_coordinators()
        assert run_cluster_up(shutil.copy(BINARY, directory)).returncode == 0, "another file has the same release"
        assert client.compute_results([build_job()])
    finally:
        run_binary("cluster", "down", "--directory", directory)
