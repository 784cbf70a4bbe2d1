# Bug 822: fixed
"""The disk of the worker that runs a job has space for one saved layer, and two others have ample space.

The job kept its first large layer, and saved no other. With --control that disk has twice the space. Needs root.
"""

import subprocess

from dense_jobs import DISK_BYTES, QUBIT_COUNT, build_dense_job
from deployment_helpers import IS_CONTROL, Deployment, wait_until

EXPECTED_SAVE_COUNT = 3
TIMEOUT_SECONDS = 300
full_layers, saved_layers = [], set()


def has_repeated_saves():
    status = deployment.client.fetch_document("status", job_id, retry_seconds=60)
    if status["term_count"] > 0.99 * 4**QUBIT_COUNT:
        full_layers.append(status["layer"])
        if (status["saved_layer"] or 0) > full_layers[0]:
            saved_layers.add(status["saved_layer"])
    return len(saved_layers) > EXPECTED_SAVE_COUNT


with Deployment(3, etcd_count=1) as deployment:
    mount_point = deployment.get_machine_directory("n1") / "n1"
    mount_point.mkdir(parents=True)
    # DISK_BYTES holds between two and three layers.
    size_bytes = DISK_BYTES if IS_CONTROL else DISK_BYTES // 2
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_bytes}", "none", mount_point], check=True)
    try:
        deployment.start_machine("n1")
        job = {**build_dense_job(100_000, {"interval_seconds": 0.5}), "resources": {"workers": 1}}
        job_id = deployment.client.submit_job(job, retry_seconds=120)
        assert wait_until(lambda: deployment.client.fetch_document("status", job_id)["workers"], TIMEOUT_SECONDS)
        for name in ("n2", "n3"):
            deployment.start_machine(name)
        has_saves = wait_until(has_repeated_saves, TIMEOUT_SECONDS)
        status = deployment.client.fetch_document("status", job_id, retry_seconds=60)
        print({key: status[key] for key in ("layer", "saved_layer", "workers", "message")})
    finally:
        deployment.kill_machines(*deployment.machines)
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    assert has_saves, f"fewer than {EXPECTED_SAVE_COUNT} saves of the full operator"
