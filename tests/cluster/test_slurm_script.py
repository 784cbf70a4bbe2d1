"""packaging/slurm/batch.sbatch, with stand-ins for srun and scontrol whose nodes are loopback addresses."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
from pathlib import Path

from cluster_jobs import compute_reference, distribute_job, get_binary, make_chain_job
from local_cluster import ClusterClient, kill_pids, wait_until

SCRIPT_PATH = Path(__file__).resolve().parents[2] / "packaging/slurm/batch.sbatch"
NODE_COUNT = 2
SCONTROL = """#!/bin/sh
if [ "$1" = show ]; then printf '%s\\n' $HOSTS; else echo "$@" > requeued; fi
"""
SRUN = f"""#!{sys.executable}
import json, os, pathlib, subprocess, sys
path = pathlib.Path(sys.argv[-1])
deployment = json.loads(path.read_text())
for machine in deployment["machines"]:
    machine.update(listen=machine["host"], threads=1, memory="1GiB")
path.write_text(json.dumps(deployment))
for index in range({NODE_COUNT}):
    subprocess.Popen(sys.argv[sys.argv.index("sh"):], env=dict(os.environ, SLURM_NODEID=str(index)))
"""


@contextlib.contextmanager
def run_allocation(directory):
    """Run the script on new nodes, and kill all its processes afterwards, as Slurm does."""
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    variables = {
        "HOSTS": " ".join(f"{network}.{index + 1}" for index in range(NODE_COUNT)),
        "PATH": f"{directory}/bin:{os.environ['PATH']}",
        "SLURM_JOB_ID": "17",
    }
    command = [SCRIPT_PATH, "jobs", "results", "state"]
    with subprocess.Popen(command, cwd=directory, env=os.environ | variables, start_new_session=True) as script:
        try:
            yield script
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(script.pid, signal.SIGKILL)
            for path in directory.glob("state/data/*/processes.json"):
                kill_pids([entry["pid"] for entry in json.loads(path.read_text())["processes"] if entry["pid"]])


def test_batch_continues_on_other_nodes_after_the_time_limit(tmp_path):
    long_job = distribute_job(make_chain_job(repeat=400), NODE_COUNT)
    short_job = make_chain_job(repeat=2, priority=1)
    files = {"bin/scontrol": SCONTROL, "bin/srun": SRUN}
    files |= {"jobs/a-long.json": json.dumps(long_job), "jobs/b-short.json": json.dumps(short_job)}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    (tmp_path / "bin/paulimesh").symlink_to(get_binary())

    with run_allocation(tmp_path) as script:
        wait_until((tmp_path / "results/b-short.json").exists, "the later, shorter job's result is written")
        client = ClusterClient(tmp_path / "state/credentials/cluster.json")
        (status,) = client.run_json_command("jobs", "--state", "active")["jobs"]
        client.wait_for_save(status["id"])
        script.send_signal(signal.SIGUSR1)
        script.wait()
    assert (tmp_path / "requeued").read_text() == "requeue 17\n"
    assert not (tmp_path / "results/a-long.json").exists()

    with run_allocation(tmp_path) as script:
        assert script.wait(timeout=600) == 0
    for name, job in {"a-long": long_job, "b-short": short_job}.items():
        result = json.loads((tmp_path / f"results/{name}.json").read_text())
        assert result["points"] == compute_reference(job)["points"]
    assert "restore_started" in (tmp_path / "state/data/node0/logs/node0.log").read_text()
