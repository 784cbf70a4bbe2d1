# Bug 469: fixed
"""All machines reboot and start before their mounts. Their empty directories must form no cluster.

Each supervisor names the cause, and the cluster returns by itself after the mounts. With --control each mount precedes
the start.
"""

from deployment_helpers import IS_CONTROL, build_job, wait_until
from host_helpers import HostDeployment


def read_hidden_log(name):
    return (deployment.directory / "data" / name / "logs/supervisor.log").read_text()


def has_decided(name):
    return any(text in read_hidden_log(name) for text in ("empty directories form no cluster", "etcd_member_voting"))


with HostDeployment(3) as deployment:
    client, names = deployment.client, list(deployment.machines)
    assert deployment.start_cluster(180)
    expected_points = client.compute_results([build_job(0, keeps_operator=False)])
    for name in names:
        deployment.power_off_host(name)
    for name in names:
        deployment.boot_host(name, mounts_disk=IS_CONTROL)
        assert deployment.start_machine(name).returncode == 0
    if not IS_CONTROL:
        assert wait_until(lambda: all(map(has_decided, names)), 180)
        assert not client.is_serving(), "an empty cluster serves below the mount points"
        assert not list(deployment.directory.glob("data/*/*-etcd/member")), "an etcd member has started"
        for name in names:
            deployment.mount_disk(name)
    assert wait_until(lambda: not client.list_unreadable_results(expected_points, retry_seconds=5), 180)
    assert client.compute_results([build_job(1, keeps_operator=False)])
