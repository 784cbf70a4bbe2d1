# Bug 341: fixed
"""A Slurm batch whose only job is paused is not requeued while the job of a removed file runs.

The second of two nodes does not start in the second allocation, so a job with `keep_operator` cannot end.
"""

import json
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from cluster_jobs import make_chain_job
from local_cluster import wait_until
from test_slurm_script import NODE_COUNT, SRUN, is_requeued_at_time_limit, run_allocation, write_batch


def wait_for_workers(client, _status):
    wait_until(lambda: len(client.get_workers()) == NODE_COUNT, "all workers are listed")


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory_name:
    directory = Path(directory_name)
    outdated_job = make_chain_job(repeat=100_000, checkpoint={"interval_layers": 1_000_000})
    write_batch(directory, {"outdated": outdated_job})
    assert is_requeued_at_time_limit(directory, wait_for_workers)
    for name in ("requeued", "jobs/outdated.json"):
        (directory / name).unlink()
    current_job = make_chain_job(repeat=2, checkpoint={"keep_operator": True})
    (directory / "jobs/current.json").write_text(json.dumps(current_job))
    (directory / "bin/srun").write_text(
        SRUN.replace(f"range({NODE_COUNT})", "range(1)").replace("threads=1", "threads=2")
    )
    with run_allocation(directory, MAX_OUTAGE_SECONDS="15", SLURM_JOB_ID="18") as script:
        assert script.wait(timeout=200) == 1
    assert (directory / "requeued").read_text() == "requeue 18\n"
