# Bug 300: fixed
"""A Slurm batch refuses a job that fits its nodes if their workers register late, and repeating it does not help.

batch.sbatch submits as soon as the first node serves. The leader does not know the other nodes yet, so it refuses a job
that needs them, instead of pausing it. The repeated command reattaches to the refused job. The mock of srun starts the
tasks of the other nodes DELAY_SECONDS late; --control starts them at once.
"""

import json
import sys
import tempfile
from pathlib import Path

from late_slurm_nodes import run_batch, write_large_batch

DELAY_SECONDS = 0 if "--control" in sys.argv else 30

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory_name:
    directory = Path(directory_name)
    write_large_batch(directory)
    for delay_seconds in (DELAY_SECONDS, 0):
        exit_code = run_batch(directory, delay_seconds)
    result = json.loads((directory / "results/large.json").read_text())
print(f"FAULT: exit code {exit_code}, {result.get('error')}" if exit_code else "OK: the job succeeds")
sys.exit(1 if exit_code else 0)
