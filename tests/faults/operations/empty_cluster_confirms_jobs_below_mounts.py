# Bug 469: open, slow
"""All machines reboot and start before their mounts. An empty cluster confirms a result, which the mounts hide.

The result must stay readable, or the empty cluster must not confirm it. With --control each mount precedes the start.
"""

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment

with HostDeployment(3) as deployment:
    client = deployment.client
    assert deployment.start_cluster(180)
    earlier_points = client.compute_results([build_job(0, keeps_operator=False)])
    for name in deployment.machines:
        deployment.power_off_host(name)
    for name in deployment.machines:
        deployment.boot_host(name, mounts_disk=IS_CONTROL)
        deployment.start_machine(name)  # A refusal is correct too.
    later_points = {}
    if wait_until(client.is_serving, 60):
        later_points = client.compute_results([build_job(1, keeps_operator=False)])
    for name in [] if IS_CONTROL else deployment.machines:
        deployment.mount_disk(name)
    if not later_points:
        assert deployment.start_cluster(180)
    assert wait_until(lambda: not client.list_unreadable_results(earlier_points), 180)
    errors = client.list_unreadable_results(later_points, retry_seconds=60)
    assert not errors, errors
