# Bug 508: open, slow
"""Bug 500 after a move to new disks: the leader stays in the term that the outdated copies already have.

`skipped_terms` lacks that term, so after a late mount a leader deletes the files of all later results.
With --control the leader changes once after the move. With --triple there are three etcd machines.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment
from storage_cluster import build_long_result_job

ETCD_COUNT = 3 if "--triple" in sys.argv else 1


def reboot_etcd_machines():
    for name in etcd_names:
        deployment.power_off_host(name)
    for name in etcd_names:
        deployment.boot_host(name, mounts_disk=False)
        assert deployment.start_machine(name).returncode == 0


def list_worker_files():
    return [path.name for path in deployment.directory.glob("disk-*/*/*/files/[!_]*")]


with HostDeployment(ETCD_COUNT + 2, etcd_count=ETCD_COUNT) as deployment:
    client, names = deployment.client, list(deployment.machines)
    etcd_names, worker_names = names[:ETCD_COUNT], names[ETCD_COUNT:]
    for name in names:
        deployment.machines[name]["roles"] = ["etcd"] if name in etcd_names else ["coordinator", "worker"]
    deployment.write_file()
    reboot_etcd_machines()
    for name in worker_names:
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(client.is_serving, 90)
    client.compute_results([build_job(keeps_operator=False)])
    for name in etcd_names:
        assert deployment.stop_machine(name).returncode == 0
        deployment.run_host_shell(name, f"cd {deployment.directory} && cp -a data/{name} disk-{name}/")
        deployment.mount_disk(name)
        assert deployment.start_machine(name).returncode == 0
        assert deployment.wait_for_vote(name, 60)
    if IS_CONTROL:
        for name in worker_names:
            assert deployment.stop_machine(name).returncode == 0
            assert deployment.start_machine(name).returncode == 0
        time.sleep(3)
    expected_points = client.compute_results([build_long_result_job(1)])
    assert not client.list_unreadable_results(expected_points, retry_seconds=60)
    print("files before the reboot:", list_worker_files())
    reboot_etcd_machines()
    start_time = time.monotonic()
    wait_until(lambda: not list_worker_files(), 35)
    print(f"files {time.monotonic() - start_time:.0f} s after the reboot:", list_worker_files())
    print("serves from the outdated copy:", client.is_serving())
    for name in etcd_names:
        deployment.mount_disk(name)
    time.sleep(3)
    assert wait_until(lambda: client.fetch_document("status", *expected_points), 60)
    errors = client.list_unreadable_results(expected_points, retry_seconds=15)
    assert not errors, errors
