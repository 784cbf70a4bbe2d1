# Bug 444: fixed
"""After a late mount of a full disk, `machine stop` exits with 0 and stops nothing."""

from deployment_helpers import Deployment, wait_until
from storage_cluster import enter_mount_namespace, is_process_alive, run_shell

enter_mount_namespace()
with Deployment(2, etcd_count=1) as deployment:
    assert deployment.start_cluster(120)
    assert wait_until(lambda: "worker" in deployment.list_pids("n2"), 120)
    pids, disk = deployment.list_pids("n2"), deployment.directory / "disk"
    run_shell(f"mkdir {disk} && mount -t tmpfs -o size=8M none {disk} && fallocate -l 8M {disk}/filler")
    run_shell(f"mount --bind {disk} {deployment.get_machine_directory('n2')}")
    stop = deployment.stop_machine("n2")
    running_roles = [role for role, pid in pids.items() if is_process_alive(pid)]
    for pid in pids.values():
        deployment.kill_process(pid)
    assert stop.returncode != 0 or running_roles == [], (stop.returncode, running_roles)
