# Bug 502: fixed, slow
"""The operator mounts the forgotten disk and restarts the service at once: `mount DATA && systemctl restart paulimesh`.

The supervisor exits on SIGTERM without a last check of the mounts, so the hidden etcd data is not copied, and an empty
cluster starts. With --control 3 s pass between the mount and the signal.
"""

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment

with HostDeployment(1, etcd_count=1) as deployment:
    client = deployment.client
    deployment.power_off_host("n1")
    deployment.boot_host("n1", mounts_disk=False)
    assert deployment.start_machine("n1").returncode == 0
    assert wait_until(client.is_serving, 180)
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    (supervisor_pid,) = deployment.list_host_processes("n1", "machine start")
    mount_command = f"mount --bind {deployment.directory}/disk-n1 {deployment.directory}/data"
    deployment.run_host_shell("n1", f"{mount_command} && sleep {3 if IS_CONTROL else 0} && kill {supervisor_pid}")
    assert wait_until(lambda: not deployment.list_host_processes("n1", "machine start"), 60)
    assert deployment.start_machine("n1").returncode == 0
    assert wait_until(client.is_serving, 180)
    errors = client.list_unreadable_results(expected_points, retry_seconds=60)
    assert not errors, errors
