# Bug 151: fixed
"""A Slurm batch on one node is not requeued after its second allocation, although its job advances.

The script takes `saved_layer` as the progress, which stays null on one machine. Slurm is replaced by the mocks of
tests/cluster/test_slurm_script.py. --control uses two nodes.
"""

import sys
import tempfile
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from cluster_jobs import make_chain_job
from test_slurm_script import is_requeued_at_time_limit, write_batch

HOSTS = "127.1.0.1 127.1.0.2" if "--control" in sys.argv else "127.1.0.1"
layers = []


def wait_for_progress(client, status):
    min_layer = max(layers, default=0) + 50
    client.wait_for_status(status["id"], lambda status: status["layer"] > min_layer)
    time.sleep(3)  # Three checkpoint intervals.
    layers.append(client.wait_for_state(status["id"], "running")["layer"])


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
    write_batch(Path(directory), {"long": make_chain_job(repeat=100_000, checkpoint={"interval_seconds": 1})})
    requeues = [is_requeued_at_time_limit(Path(directory), wait_for_progress, HOSTS=HOSTS) for _ in range(2)]
print(f"{'OK' if all(requeues) else 'FAULT'}: the allocations ended at layers {layers}; requeued: {requeues}")
sys.exit(0 if all(requeues) else 1)
