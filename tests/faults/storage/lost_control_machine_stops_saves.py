# Bug 520: fixed
"""The leader's machine is lost with its etcd member. The workers' disks have the documented 45 bytes for each term.

The next leader kept the layer that was saved at that moment until the lost member voted again. The disks then lacked
the space for two further layers, and the job saved nothing more, although all its workers were up.
With --control only the leader's process is killed. Needs root for the mounts.
"""

import subprocess

from dense_jobs import DISK_BYTES, QUBIT_COUNT, build_dense_job
from deployment_helpers import IS_CONTROL, Deployment, wait_until

WORKER_NAMES = ["n4", "n5"]
EXPECTED_SAVE_COUNT = 4


def has_repeated_saves(timeout_seconds):
    saved_layers = set()

    def record_saved_layer():
        status = deployment.client.fetch_document("status", job_id, retry_seconds=60)
        if status["term_count"] > 0.99 * 4**QUBIT_COUNT and status["saved_layer"]:
            saved_layers.add(status["saved_layer"])
        return len(saved_layers) > EXPECTED_SAVE_COUNT

    has_saves = wait_until(record_saved_layer, timeout_seconds)
    status = deployment.client.fetch_document("status", job_id, retry_seconds=60)
    print({key: status[key] for key in ("state", "layer", "saved_layer", "message")})
    return has_saves


with Deployment(5) as deployment:
    for name in ("n1", "n2", "n3"):
        deployment.machines[name]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    mount_points = [deployment.get_machine_directory(name) / name for name in WORKER_NAMES]
    for path in mount_points:
        path.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "none", path], check=True)
    try:
        assert deployment.start_cluster(120)
        job_id = deployment.client.submit_job(build_dense_job(100_000, {"interval_seconds": 0.5}))
        assert has_repeated_saves(90), "setup: the disks do not hold two layers"
        leader_name = deployment.find_leader_name()
        if IS_CONTROL:
            deployment.kill_process(deployment.list_pids(leader_name)["coordinator"])
        else:
            deployment.kill_machines(leader_name)
        has_saves = has_repeated_saves(60)
        print("files:", sorted(path.name[-30:] for path in mount_points[0].glob("files/*.terms")))
    finally:
        deployment.stop_cluster()
        for path in mount_points:
            subprocess.run(["umount", "--lazy", path], check=True)
    assert has_saves, f"fewer than {EXPECTED_SAVE_COUNT} saves within 60 s, with all workers up"
