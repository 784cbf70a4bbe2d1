# Bug 469: fixed, slow
"""All machines reboot and start before the mounts that their /etc/fstab lists. No empty cluster may start."""

from deployment_helpers import build_job, wait_until
from host_helpers import HostDeployment


def bind_fstab(name):
    deployment.run_host_shell(name, f"mount --bind {deployment.directory}/fstab /etc/fstab")


with HostDeployment(3) as deployment:
    client, names = deployment.client, list(deployment.machines)
    (deployment.directory / "fstab").write_text(f"LABEL=data {deployment.directory}/data ext4 nofail 0 2\n")
    for name in names:
        bind_fstab(name)
    assert deployment.start_cluster(180)
    expected_points = client.compute_results([build_job(0, keeps_operator=False)])
    for name in names:
        deployment.power_off_host(name)
    for name in names:
        deployment.boot_host(name, mounts_disk=False)
        bind_fstab(name)
        assert deployment.start_machine(name).returncode == 0
    assert not wait_until(client.is_serving, 20), "an empty cluster serves below the mount points"
    log_path = deployment.directory / "data" / names[0] / "logs" / "supervisor.log"
    assert wait_until(lambda: "/etc/fstab lists" in log_path.read_text(), 60)
    for name in names:
        deployment.mount_disk(name)
    assert wait_until(lambda: not client.list_unreadable_results(expected_points), 180)
