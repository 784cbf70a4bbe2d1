# Bug 151: fixed
"""If the daemons of a Slurm batch's first node die, the batch neither continues nor ends before its time limit.

That node has the only coordinator and etcd member. Slurm is replaced by the mocks of test_slurm_script.py, and
the batch script survives. Within TIMEOUT_SECONDS the job must run again, or the script must exit, with or without a
requeue. --control kills the second node.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from cluster_helpers import wait_until
from cluster_jobs import get_binary, make_chain_job
from local_cluster import kill_pids
from test_slurm_script import run_allocation, write_batch

NODE_NAME = "node1" if "--control" in sys.argv else "node0"
TIMEOUT_SECONDS = 30

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory_name:
    directory = Path(directory_name)

    def list_running_jobs():
        command = [get_binary(), "jobs", "--state", "running", "--timeout", "2"]
        config_path = directory / "state/credentials/cluster.json"
        process = subprocess.run([*command, "--cluster", config_path], capture_output=True, text=True)
        return json.loads(process.stdout)["jobs"] if process.returncode == 0 else []

    write_batch(directory, {"long": make_chain_job(repeat=100_000)})
    with run_allocation(directory) as script:
        assert wait_until(list_running_jobs, 60), "precondition: the job does not start"
        entries = json.loads((directory / f"state/data/{NODE_NAME}/processes.json").read_text())["processes"]
        daemon_pids = [entry["pid"] for entry in entries if entry["pid"]]
        supervisor_pid = int(Path(f"/proc/{daemon_pids[-1]}/stat").read_text().rpartition(")")[2].split()[1])
        assert NODE_NAME in Path(f"/proc/{supervisor_pid}/cmdline").read_text(), "precondition: no supervisor found"
        kill_pids([supervisor_pid, *daemon_pids])
        time.sleep(5)  # Over --worker-timeout, so that the status is not from before the fault.
        has_reacted = wait_until(lambda: script.poll() is not None or list_running_jobs(), TIMEOUT_SECONDS)
print(f"OK: the batch survives or ends without {NODE_NAME}" if has_reacted else f"FAULT: no reaction to {NODE_NAME}")
sys.exit(0 if has_reacted else 1)
