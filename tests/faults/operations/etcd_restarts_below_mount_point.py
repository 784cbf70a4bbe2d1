# Bug 434: fixed
"""While the data disk is unmounted, etcd exits by itself, and its supervisor restarts it below the mount point.

The only member then bootstraps an empty cluster: a delivered job gives "there is no job", and a job that is delivered
meanwhile is lost at the next mount. No process is killed. With --control the disk stays mounted.
With --three, three members that started 10 s apart rejoin in turn below the mount point, with the same loss.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until
from storage_cluster import enter_mount_namespace, run_shell

enter_mount_namespace()
etcd_names = ("n1", "n2", "n3") if "--three" in sys.argv else ("n1",)
with Deployment(3, etcd_count=len(etcd_names)) as deployment:
    client = deployment.client
    for name in etcd_names:
        deployment.machines[name]["data_directory"] = "mount"
    deployment.write_file()
    disk, mount_point = deployment.directory / "disk", deployment.directory / "mount"
    run_shell(f"mkdir {disk} {mount_point} && mount --bind {disk} {mount_point}")
    start_time = time.monotonic()
    assert deployment.start_cluster(120)
    for index, name in enumerate(etcd_names[1:], 1):
        time.sleep(max(0, start_time + 10 * index - time.monotonic()))
        assert deployment.restart_machine(name)
    earlier_points = client.compute_results([build_job(keeps_operator=False)])
    if not IS_CONTROL:
        run_shell(f"umount -l {mount_point}")
    wal_paths = [mount_point / name / f"{name}-etcd/member/wal" for name in etcd_names]
    print("members have a log:", wait_until(lambda: all(path.exists() for path in wal_paths), 45))
    time.sleep(8)
    errors = client.list_unreadable_results(earlier_points, retry_seconds=15)
    print("earlier result:", errors)
    later_points = client.compute_results([build_job(1, keeps_operator=False)]) if client.is_serving() else {}
    print("delivered meanwhile:", list(later_points))
    if not IS_CONTROL:
        run_shell(f"mount --bind {disk} {mount_point}")
    time.sleep(2)
    deployment.stop_cluster()
    print("restarted:", deployment.start_cluster(40))
    final_errors = client.list_unreadable_results(earlier_points | later_points, retry_seconds=10)
    print("after the mount and a restart:", final_errors)
    if "--verbose" in sys.argv:
        for name in etcd_names:
            print(deployment.read_log(name)[-2500:], deployment.read_log(name, name + "-etcd")[-1200:])
    assert not any("there is no job" in error for error in errors.values())
    assert not final_errors
