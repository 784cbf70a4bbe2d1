# Bug 344: fixed, slow
"""A repeated Slurm batch keeps the refusal of a job that was submitted without the nodes that it needs.

In the first allocation, three of four nodes are later than MAX_OUTAGE_SECONDS, so it must requeue. The second one has
them all.
"""

import json
import tempfile
from pathlib import Path

from late_slurm_nodes import run_batch, write_large_batch

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory_name:
    directory = Path(directory_name)
    result_path = directory / "results/large.json"
    write_large_batch(directory)
    run_batch(directory, 3600, MAX_OUTAGE_SECONDS="20")
    assert json.loads(result_path.read_text())["state"] == "refused", "precondition: the job fits one node"
    assert (directory / "requeued").exists()
    exit_code = run_batch(directory, 0, timeout_seconds=800)
    assert (exit_code, json.loads(result_path.read_text())["state"]) == (0, "succeeded")
