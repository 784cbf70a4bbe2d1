# Bug 500: fixed, slow
"""After one late mount, an outdated copy of the etcd data stays below the mount point. At the next late mount the
cluster starts from it, and its leader deletes the files of all later results from the workers, whose disks are mounted.

Two workers never reboot. With --single there is one etcd machine. With --control the second mount precedes the start.
With --moved the outdated copy is left by a move to new disks instead: stop, copy, mount, start.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment
from storage_cluster import build_long_result_job

ETCD_COUNT = 1 if "--single" in sys.argv else 3


def reboot_etcd_machines(mounts_disk):
    for name in etcd_names:
        deployment.power_off_host(name)
    for name in etcd_names:
        deployment.boot_host(name, mounts_disk=mounts_disk)
        assert deployment.start_machine(name).returncode == 0


def list_worker_files():
    return [path.name for path in deployment.directory.glob("disk-*/*/*/files/[!_]*")]


def mount_etcd_disks():
    for name in etcd_names:
        deployment.mount_disk(name)
    time.sleep(3)
    assert wait_until(client.is_serving, 180)


with HostDeployment(ETCD_COUNT + 2, etcd_count=ETCD_COUNT) as deployment:
    client, names = deployment.client, list(deployment.machines)
    etcd_names = names[:ETCD_COUNT]
    for name in etcd_names:
        deployment.machines[name]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    reboot_etcd_machines(mounts_disk=False)
    for name in names[ETCD_COUNT:]:
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(client.is_serving, 180)
    client.compute_results([build_job(keeps_operator=False)])
    if "--moved" in sys.argv:
        for name in etcd_names:
            assert deployment.stop_machine(name).returncode == 0
        for name in etcd_names:
            deployment.run_host_shell(name, f"cd {deployment.directory} && cp -a data/{name} disk-{name}/")
        reboot_etcd_machines(mounts_disk=True)
        assert wait_until(client.is_serving, 180)
    else:
        mount_etcd_disks()
    # All disks are mounted from here on, until the reboot.
    expected_points = client.compute_results([build_long_result_job(1)])
    assert not client.list_unreadable_results(expected_points, retry_seconds=60)
    print("files before the reboot:", list_worker_files())
    reboot_etcd_machines(mounts_disk=IS_CONTROL)
    start_time = time.monotonic()
    wait_until(lambda: not list_worker_files(), 30)
    print(f"files {time.monotonic() - start_time:.0f} s after the reboot:", list_worker_files())
    if not IS_CONTROL:
        mount_etcd_disks()
    assert wait_until(lambda: client.fetch_document("status", *expected_points), 120)
    errors = client.list_unreadable_results(expected_points, retry_seconds=20)
    assert not errors, errors
