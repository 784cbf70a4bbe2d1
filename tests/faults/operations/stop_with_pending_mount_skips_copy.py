# Bug 502: fixed
"""A supervisor and its worker get SIGTERM before they have noticed a late mount, so they copy no hidden data.

Both are paused from before the mount until the signal is pending. With --control the mount precedes the start.
"""

from deployment_helpers import IS_CONTROL, wait_until
from host_helpers import HostDeployment
from storage_cluster import build_long_result_job

with HostDeployment(1, etcd_count=1) as deployment:
    client = deployment.client
    deployment.power_off_host("n1")
    deployment.boot_host("n1", mounts_disk=IS_CONTROL)
    assert deployment.start_machine("n1").returncode == 0
    assert wait_until(client.is_serving, 180)
    expected_points = client.compute_results([build_long_result_job(1)])
    (supervisor_pid,) = deployment.list_host_processes("n1", "machine start")
    (worker_pid,) = deployment.list_host_processes("n1", " worker ")
    deployment.run_host_shell("n1", f"kill -STOP {supervisor_pid} {worker_pid}")
    if not IS_CONTROL:
        deployment.mount_disk("n1")
    for pid in (supervisor_pid, worker_pid):
        deployment.run_host_shell("n1", f"kill -TERM {pid}")
    deployment.run_host_shell("n1", f"kill -CONT {worker_pid}")
    assert wait_until(lambda: worker_pid not in deployment.list_host_processes("n1", " worker "), 180)
    deployment.run_host_shell("n1", f"kill -CONT {supervisor_pid}")
    assert wait_until(lambda: not deployment.list_host_processes("n1", "machine start"), 180)
    assert deployment.start_machine("n1").returncode == 0
    assert wait_until(client.is_serving, 180)
    errors = client.list_unreadable_results(expected_points, retry_seconds=60)
    assert not errors, errors
