"""A Slurm batch whose job needs several of its four nodes. All but the first start DELAY_SECONDS late."""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
import test_slurm_script
from cluster_jobs import make_chain_job

NODE_COUNT = test_slurm_script.NODE_COUNT = 4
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


def write_large_batch(directory):
    test_slurm_script.write_batch(directory, {"large": make_chain_job(qubit_count=11, repeat=8, cutoff=1e-9)})
    (directory / "bin/srun").write_text(SRUN)


def run_batch(directory, delay_seconds, timeout_seconds=240, **variables):
    with test_slurm_script.run_allocation(directory, DELAY_SECONDS=str(delay_seconds), **variables) as script:
        return script.wait(timeout=timeout_seconds)
