# Bug 463: fixed
"""The etcd machines mount their data disks after their supervisors have started, and vote from below the mount points.

Results that the cluster confirms there are on no mounted disk, and the next stop and start loses them. With --control
each mount precedes the start. An argument selects one of the scenarios.
"""

import sys

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment


def count_votes(deployment, name):
    """The supervisor keeps the log with which it has started."""
    directory = deployment.get_machine_directory(name) if IS_CONTROL else deployment.directory / "data" / name
    return (directory / "logs/supervisor.log").read_text().count("etcd_member_voting")


def reboot_machines(deployment, names, creates_cluster=False):
    for name in names:
        deployment.power_off_host(name)
    for name in names:
        deployment.boot_host(name, mounts_disk=IS_CONTROL)
        assert deployment.start_machine(name).returncode == 0
    if creates_cluster:
        assert deployment.initialize_cluster("n1").returncode == 0
    assert wait_until(lambda: all(count_votes(deployment, name) for name in names), 180)
    assert wait_until(deployment.client.is_serving, 180)


def mount_disks(deployment, names):
    vote_counts = {} if IS_CONTROL else {name: count_votes(deployment, name) for name in names}
    for name in vote_counts:
        deployment.mount_disk(name)
    has_restarted = wait_until(
        lambda: all(count_votes(deployment, name) > vote_counts[name] for name in vote_counts), 90
    )
    print("the members have restarted after the mounts:", has_restarted)


def compute_result(deployment, seed):
    return deployment.client.compute_results([build_job(seed, keeps_operator=False)])


def reboot_in_turn(deployment):
    """Each member joins again below its mount point, and all mounts follow at once."""
    assert deployment.start_cluster(180)
    expected_points = compute_result(deployment, 0)
    for name in deployment.machines:
        reboot_machines(deployment, [name])
    expected_points |= compute_result(deployment, 1)
    mount_disks(deployment, deployment.machines)
    return expected_points


def reboot_together(deployment):
    """The operator creates an empty cluster below the mount points."""
    assert deployment.start_cluster(180)
    expected_points = compute_result(deployment, 0)
    reboot_machines(deployment, deployment.machines, creates_cluster=not IS_CONTROL)
    mount_disks(deployment, deployment.machines)
    return expected_points


def mount_empty_disks(deployment):
    """The cluster's first start precedes the mounts."""
    reboot_machines(deployment, deployment.machines)
    expected_points = compute_result(deployment, 0)
    mount_disks(deployment, deployment.machines)
    return expected_points


SCENARIOS = {"in_turn": reboot_in_turn, "together": reboot_together, "empty": mount_empty_disks}
for scenario in [name for name in SCENARIOS if name in sys.argv] or SCENARIOS:
    with HostDeployment(3) as deployment:
        expected_points = SCENARIOS[scenario](deployment)
        assert wait_until(deployment.client.is_serving, 180), scenario
        expected_points |= compute_result(deployment, 2)
        for name in deployment.machines:
            assert (stop := deployment.stop_machine(name)).returncode == 0, stop
        for name in deployment.machines:
            assert (start := deployment.start_machine(name)).returncode == 0, start
        errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=100)
        assert not errors, (scenario, errors)
