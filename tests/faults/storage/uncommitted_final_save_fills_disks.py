# Bug 582: fixed
"""All machines lose power after the workers have written a job's final operator, and before its commit.

Those files have no record and no tombstone. On disks with the documented 45 bytes for each term, the repeated final
save does not fit beside them. The job must not wait for `catalog discard`. With --control the script runs that command.
Two power losses before the copies leave as many files as one after them, and need no exact timing. Needs root.
"""

import os
import signal
import subprocess

from dense_jobs import DISK_BYTES, build_dense_job
from deployment_helpers import IS_CONTROL, Deployment, wait_until

WORKER_NAMES = ("n2", "n3")
REPEAT = 100


def fetch_status():
    return client.fetch_document("status", job_id, retry_seconds=60)


def has_new_final_files(earlier_paths):
    return all(set(path.glob("files/*.terms")) - earlier_paths for path in mount_points)


def cut_power_after_final_save():
    assert wait_until(lambda: (status := fetch_status())["layer"] > status["saved_layer"], 120, 0.01)
    os.kill(deployment.list_pids("n1")["coordinator"], signal.SIGSTOP)
    earlier_paths = {file_path for path in mount_points for file_path in path.glob("files/*.terms")}
    assert wait_until(lambda: has_new_final_files(earlier_paths), 120), "setup: no final operator was written"
    deployment.kill_machines(*deployment.machines)
    deployment.stop_cluster()
    assert deployment.start_cluster(120)


with Deployment(3, etcd_count=1) as deployment:
    client = deployment.client
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    mount_points = [deployment.get_machine_directory(name) / name for name in WORKER_NAMES]
    for path in mount_points:
        path.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", path], check=True)
    try:
        assert deployment.start_cluster(120)
        # A repetition has 3 layers, so the job has one save before the final one.
        job_id = client.submit_job(build_dense_job(REPEAT, {"interval_layers": 2 * REPEAT, "keep_operator": True}))
        assert wait_until(lambda: fetch_status()["saved_layer"], 120, 0.01)
        for _ in range(2):
            cut_power_after_final_save()
        if IS_CONTROL:
            assert wait_until(lambda: client.run_command("catalog", "discard", job_id).returncode == 0, 60)
        wait_until(lambda: fetch_status()["state"] == "succeeded", 40)
        status = fetch_status()
    finally:
        deployment.stop_cluster()
        for path in mount_points:
            subprocess.run(["umount", "--lazy", path], check=True)
    assert status["state"] == "succeeded", f"the job is {status['state']}: {status['message']}"
