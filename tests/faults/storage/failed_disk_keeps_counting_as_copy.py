# Bug 22: fixed
"""The files on a failed disk keep counting as copies while its worker runs, so they are never copied again.

The file system of worker-0 is shut down, as the kernel does after a device error: every open, read and write gives EIO.
The worker meets that error in a save and reports it. It still stays `up` with all its files, and the cluster shows
0 jobs with missing copies. 70 s later, the disk of another worker is replaced, and a delivered result is lost.

Needs root. --xfs uses XFS (mkfs.xfs in PATH), where also the directory scan fails, so that not even the daily
verification runs. --control also kills worker-0 when its disk fails.
"""

import fcntl
import os
import struct
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, enter_mount_namespace, run_shell, wait_until

REPAIR_TIMEOUT_SECONDS = 70
FS_IOC_SHUTDOWN, SHUTDOWN_WITHOUT_LOG_FLUSH = 0x8004587D, 2
FAILING_WORKER = "worker-0"


def summarize_cluster(cluster):
    status = cluster.get_cluster_status()
    return {
        "under_replicated_job_count": status["under_replicated_job_count"],
        **{worker["name"]: (worker["state"], f"{worker['file_count']} files") for worker in status["workers"]},
    }


enter_mount_namespace()
with Cluster() as cluster:
    data_directory, image_path = cluster.processes[FAILING_WORKER]["data_directory"], cluster.directory / "disk.img"
    cluster.kill_process(FAILING_WORKER)
    run_shell(
        f"truncate -s 320M {image_path} && mkfs.{'xfs' if '--xfs' in sys.argv else 'ext4'} -q {image_path} && "
        f"mount -o loop {image_path} {data_directory}"
    )
    cluster.restart_process(FAILING_WORKER)
    time.sleep(2)
    for seed in range(20):
        job_id = cluster.submit_job(build_long_result_job(seed))
        delivered_result = cluster.get_result(job_id)
        (holders,) = cluster.list_holders(f"*-{job_id}-result-*").values()
        if FAILING_WORKER in holders:
            break
    (other_holder,) = set(holders) - {FAILING_WORKER}
    time.sleep(3)
    print(f"the result of {job_id} was delivered, and is on {holders}")

    descriptor = os.open(data_directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
    os.close(descriptor)
    if IS_CONTROL:
        cluster.kill_process(FAILING_WORKER)
    else:
        saving_job_id = cluster.submit_job(
            {**build_long_result_job(0, repeat=2), "resources": {"workers": 3}, "checkpoint": {"keep_operator": True}}
        )
        print(
            "message of",
            FAILING_WORKER,
            "->",
            wait_until(lambda: cluster.get_worker_status(FAILING_WORKER)["message"], 10),
        )
        cluster.call_api("POST", f"/v1/jobs/{saving_job_id}/cancel")

    def count_healthy_copies():
        return sum(
            len(set(names) - {FAILING_WORKER}) for names in cluster.list_holders(f"*-{job_id}-result-*").values()
        )

    wait_until(lambda: count_healthy_copies() >= 2, REPAIR_TIMEOUT_SECONDS, 0.5)
    print(f"copies on healthy disks: {count_healthy_copies()}; cluster: {summarize_cluster(cluster)}")
    cluster.replace_disk(other_holder)
    result = cluster.call_api("GET", f"/v1/jobs/{job_id}/result")
    run_shell(f"umount -l {data_directory}")
has_fault = result != delivered_result
print(
    f"FAULT: the result is lost after the disk of {other_holder} was replaced: {result}"
    if has_fault
    else "OK: the result is intact"
)
sys.exit(has_fault)
