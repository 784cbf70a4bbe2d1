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

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
import test_slurm_script
from cluster_jobs import make_chain_job

NODE_COUNT = test_slurm_script.NODE_COUNT = 4
DELAY_SECONDS = 0 if "--control" in sys.argv else 30
SRUN = f"""#!{sys.executable}
import json, os, pathlib, subprocess, sys, time
path = pathlib.Path(sys.argv[-1])
deployment = json.loads(path.read_text())
for machine in deployment["machines"]:
    machine.update(listen=machine["host"], threads=1, memory="80MiB")
path.write_text(json.dumps(deployment))
for index in range({NODE_COUNT}):
    time.sleep(int(os.environ["DELAY_SECONDS"]) if index == 1 else 0)
    subprocess.Popen(sys.argv[sys.argv.index("sh"):], env=dict(os.environ, SLURM_NODEID=str(index)))
"""

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory_name:
    directory = Path(directory_name)
    test_slurm_script.write_batch(directory, {"large": make_chain_job(qubit_count=11, repeat=8, cutoff=1e-9)})
    (directory / "bin/srun").write_text(SRUN)
    for delay_seconds in (DELAY_SECONDS, 0):
        with test_slurm_script.run_allocation(directory, DELAY_SECONDS=str(delay_seconds)) as script:
            exit_code = script.wait(timeout=240)
    result = json.loads((directory / "results/large.json").read_text())
print(f"FAULT: exit code {exit_code}, {result.get('error')}" if exit_code else "OK: the job succeeds")
sys.exit(1 if exit_code else 0)
