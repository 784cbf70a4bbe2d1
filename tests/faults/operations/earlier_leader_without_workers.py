# Bug 462: fixed
"""A newer `cluster up` restarts a standby coordinator and all workers, and the earlier leader runs no job.

Needs PAULIMESH_OTHER_BINARY. The command must be refused, or leave a cluster that runs jobs. With --control, the
cluster starts with the current release.
"""

import json
import os
import signal
import tempfile
from pathlib import Path

from deployment_helpers import BINARY, IS_CONTROL, Client, build_job, run_binary, wait_until
from process_helpers import is_process_alive

with tempfile.TemporaryDirectory() as directory:
    command = ("cluster", "up", "--directory", directory, "--threads", 1, "--memory", "300MiB", "--workers", 2)
    config_path = Path(directory) / "cluster.json"
    client = Client(config_path)
    try:
        first_binary = BINARY if IS_CONTROL else os.environ["PAULIMESH_OTHER_BINARY"]
        assert run_binary(*command, binary=first_binary, timeout_seconds=180).returncode == 0
        is_first_leading = client.fetch_document("workers")["leader"] == "coordinator-0"
        names = ("coordinator-1" if is_first_leading else "coordinator-0", "worker-0", "worker-1")
        pids = [entry["pid"] for entry in json.loads(config_path.read_text())["processes"] if entry["name"] in names]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        assert wait_until(lambda: not any(map(is_process_alive, pids)), 120)
        if run_binary(*command, timeout_seconds=180).returncode == 0:
            result = client.run_command("result", client.submit_job(build_job()), "--wait", timeout_seconds=30)
            assert result.returncode == 0, result
    finally:
        run_binary("cluster", "down", "--directory", directory)
