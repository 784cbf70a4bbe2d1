# Bug 503: fixed, slow
"""A supervisor that started before the mount is killed, the disk is mounted, and `machine start` adopts the member.

The member goes on confirming writes below the mount point. With --control the supervisor is not killed.
"""

import time

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment

with HostDeployment(1, etcd_count=1) as deployment:
    client = deployment.client
    deployment.power_off_host("n1")
    deployment.boot_host("n1", mounts_disk=False)
    assert deployment.start_machine("n1").returncode == 0
    assert wait_until(client.is_serving, 180)
    if not IS_CONTROL:
        (supervisor_pid,) = deployment.list_host_processes("n1", "machine start")
        deployment.run_host_shell("n1", f"kill -9 {supervisor_pid}")
    deployment.mount_disk("n1")
    time.sleep(3)
    print(start := deployment.start_machine("n1"))
    if start.returncode == 0:
        time.sleep(10)
        expected_points = client.compute_results([build_job(keeps_operator=False)])
        deployment.power_off_host("n1")
        deployment.boot_host("n1")
        assert deployment.start_machine("n1").returncode == 0
        errors = client.list_unreadable_results(expected_points, retry_seconds=60)
        assert not errors, errors
