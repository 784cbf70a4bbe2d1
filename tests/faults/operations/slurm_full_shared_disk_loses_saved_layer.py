# Bug 1544: fixed, slow
"""While the shared file system is full, a Slurm batch moves its saved layers to local disks, which the requeue erases.

Four jobs run on four nodes and have saved layers. Another file fills the shared file system up to the workers' reserve.
The batch requeues at its time limit, and the space is freed. Each job must continue from a layer that is at least the
one that was saved before the disk became full. With --control, the file system is not filled.
"""

import json
import os
import tempfile
import time
from pathlib import Path

from cluster_helpers import enter_namespaces
from deployment_helpers import IS_CONTROL, SETUP_TIMEOUT_SECONDS, wait_until
from real_slurm import LONG_JOB, USER_ID, SlurmCluster, run_shell

JOB_COUNT = 4


def run_client(command):
    text = slurm.run_as_user(
        f"paulimesh {command} --json --timeout 5 --cluster {shared}/state/credentials/cluster.json"
    )
    return json.loads(text) if text else {}


def list_saved_layers():
    return {job["name"]: job["saved_layer"] or 0 for job in run_client("jobs").get("jobs", [])}


def wait_for_saved_layers():
    layers = list_saved_layers()
    return len(layers) == JOB_COUNT and min(layers.values()) > 0 and layers


def list_log_events(event_name):
    lines = (shared / "state/data/node0/logs/node0-coordinator.log").read_text().splitlines()
    return [json.loads(line) for line in lines if f'"{event_name}"' in line]


enter_namespaces()
with tempfile.TemporaryDirectory() as base_directory:
    os.chmod(base_directory, 0o755)
    shared = Path(base_directory, "shared")
    shared.mkdir()
    run_shell(f"truncate -s 700M {shared}.img && mkfs.ext4 -q -m 0 {shared}.img && mount -o loop {shared}.img {shared}")
    os.chown(shared, USER_ID, USER_ID)
    try:
        with SlurmCluster(4) as slurm:
            for index in range(JOB_COUNT):
                model = {**LONG_JOB["model"], "interaction": 4 + index}
                slurm.write_job(f"job{index}", {**LONG_JOB, "model": model, "name": f"job{index}"})
            batch_id = slurm.run_as_user(
                f"sbatch --parsable --nodes=4 --time=30 batch.sbatch jobs results {shared}/state"
            ).strip()
            shared_layers = wait_until(wait_for_saved_layers, SETUP_TIMEOUT_SECONDS)
            assert shared_layers, slurm.read_output(batch_id)
            print("workers:", {job["name"]: job["workers"] for job in run_client("jobs")["jobs"]})
            print("saved with a copy on the shared disk:", shared_layers)
            if not IS_CONTROL:
                usage = os.statvfs(shared)
                run_shell(f"fallocate -l {(usage.f_bavail - usage.f_blocks // 75) * usage.f_frsize} {shared}/other")
            time.sleep(15)
            print("saved before the requeue:", list_saved_layers())
            run_shell("scontrol update nodename=c[1-4] state=drain reason=occupied")
            slurm.run_as_user(f"scancel --batch --signal=USR1 {batch_id}")  # The signal of the time limit.
            slurm.wait_for_batch_state(batch_id, "PENDING")
            assert wait_until(lambda: not any(map(slurm.list_user_processes, slurm.names)), SETUP_TIMEOUT_SECONDS)
            (shared / "other").unlink(missing_ok=True)
            earlier_count = len(list_log_events("attempt_started"))
            run_shell("scontrol update nodename=c[1-4] state=undrain")

            def list_first_layers():
                events = reversed(list_log_events("attempt_started")[earlier_count:])
                layers = {event["job"]: event["layer"] for event in events}
                return len(layers) == JOB_COUNT and layers

            layers = wait_until(list_first_layers, SETUP_TIMEOUT_SECONDS)
            assert layers, run_client("jobs")
            first_layers = {job["name"]: layers[job["id"]] for job in run_client("jobs")["jobs"]}
            print("first layers of the next allocation:", first_layers)
    finally:
        run_shell(f"umount --lazy {shared}")
raise SystemExit(int(any(first_layers[name] < layer for name, layer in shared_layers.items())))
