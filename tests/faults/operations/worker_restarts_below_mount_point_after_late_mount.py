# Bug 434: fixed
"""Remainder of bug 446: the machines once started before their mount, which left daemon.json below it.

While the data disk is unmounted, the supervisors restart killed workers below the mount point.

Those confirm a result, which the mount hides after the machines restart. With --control no worker is killed.
"""

import time

from deployment_helpers import IS_CONTROL, Deployment, wait_until
from storage_cluster import build_long_result_job, enter_mount_namespace, run_shell

enter_mount_namespace()
with Deployment(3, etcd_count=1) as deployment:
    client, worker_names = deployment.client, ("n2", "n3")
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    for name in worker_names:
        deployment.machines[name]["data_directory"] = "mount"
    deployment.write_file()
    disk, mount_point = deployment.directory / "disk", deployment.directory / "mount"
    run_shell(f"mkdir {disk} {mount_point}")
    assert deployment.start_cluster(120)
    deployment.stop_cluster()  # Precedes the mount, after which 2263c22 stops nothing (bug 386).
    run_shell(f"mount --bind {disk} {mount_point}")
    assert deployment.start_cluster(120)
    assert wait_until(lambda: all("worker" in deployment.list_pids(name) for name in worker_names), 60)
    pids = [deployment.list_pids(name) for name in worker_names]
    run_shell(f"umount -l {mount_point}")
    time.sleep(3)
    for machine_pids in [] if IS_CONTROL else pids:
        deployment.kill_process(machine_pids["worker"])
    job_id = client.submit_job(build_long_result_job(1))

    def has_succeeded():
        return client.fetch_document("status", job_id, retry_seconds=100)["state"] == "succeeded"

    print("succeeded without the mount:", wait_until(has_succeeded, 40))

    # A reboot, which mounts the disk before the service starts.
    for name in worker_names:
        deployment.stop_machine(name)
    for pid in [pid for machine_pids in pids for pid in machine_pids.values()]:
        deployment.kill_process(pid)
    time.sleep(1)
    run_shell(f"mount --bind {disk} {mount_point}")
    for name in worker_names:
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(has_succeeded, 60)
    result = client.run_command("result", job_id, retry_seconds=20)
    assert result.returncode == 0, (result.stderr, client.get_worker_states())
