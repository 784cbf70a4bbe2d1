# Bug 506: fixed
"""A wrong disk replaces the data disk while the machine runs, and the operator mounts the right one again.

The supervisor copies all writes back, but both disks keep `below-mount`, so the member starts on neither.
With --control the right disk is mounted both times. With --triple there are three etcd machines.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment

MACHINE_COUNT = 3 if "--triple" in sys.argv else 1


def replace_mounts(disk_prefix):
    for name in deployment.machines:
        disk = f"{disk_prefix}-{name}"
        command = f"mkdir -p {disk} && umount -l data && sleep 1 && mount --bind {disk} data"
        deployment.run_host_shell(name, f"cd {deployment.directory} && {command}")
    time.sleep(5)


with HostDeployment(MACHINE_COUNT, etcd_count=MACHINE_COUNT) as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    replace_mounts("disk" if IS_CONTROL else "wrong")
    print("serves after the first mount:", wait_until(client.is_serving, 90))
    replace_mounts("disk")
    is_serving = wait_until(client.is_serving, 90)
    print("serves after the second mount:", is_serving)
    assert is_serving
    assert not client.list_unreadable_results(expected_points, retry_seconds=20)
