# Bug 1018: fixed
"""The only etcd machine gets a new host, as in each Slurm allocation, while its disk is nearly full.

The rebuild takes a truncated copy of the database for complete. Space is freed afterwards, but no job is readable.
With --control the disk has room. With --force the rebuild is that of --force-new-cluster. Needs root.
"""

import os
import shutil
import sys
import time
from pathlib import Path

from deployment_helpers import IS_CONTROL, Deployment, build_job
from storage_cluster import run_shell

IS_FORCED = "--force" in sys.argv

with Deployment(3, etcd_count=1, memory="200MiB") as deployment:
    client = deployment.client
    os.chdir(deployment.directory)
    run_shell("mkdir disk && truncate -s 400M disk.img && mkfs.ext4 -q -m 0 disk.img && mount -o loop disk.img disk")
    control_fields = {"roles": ["etcd", "coordinator"], "data_directory": "disk"}
    deployment.machines["n1"] |= control_fields
    deployment.write_file()
    try:
        assert deployment.start_cluster()
        expected_points = client.compute_results([build_job(seed, keeps_operator=False) for seed in range(60)])
        deployment.stop_cluster()
        database_path = Path("disk/n1/n1-etcd/member/snap/db")
        database_bytes = database_path.stat().st_size
        if not IS_CONTROL:
            status = os.statvfs("disk")
            run_shell(f"fallocate -l {status.f_bavail * status.f_frsize - database_bytes // 3} disk/other-data")
        if not IS_FORCED:
            deployment.set_machine("n1", 101, [])
            deployment.machines["n1"] |= control_fields
            shutil.rmtree("credentials/machines/n1")
            deployment.write_file()
        start = deployment.start_machine("n1", *(["--force-new-cluster"] if IS_FORCED else []))
        time.sleep(5)
        print("start:", start.returncode, "database bytes:", database_bytes, "then", database_path.stat().st_size)
        Path("disk/other-data").unlink(missing_ok=True)
        deployment.stop_machine("n1")
        is_started = deployment.start_cluster(120)
        print("started:", is_started, sorted(os.listdir("disk/n1/n1-etcd")), deployment.read_log("n1")[-900:])
        errors = client.list_unreadable_results(dict(list(expected_points.items())[-3:]), 60)
        deployment.stop_cluster()
    finally:
        run_shell("umount --lazy disk")
    if errors:
        sys.exit(f"FAULT: the results are unreadable after the disk has room again: {next(iter(errors.values()))}")
