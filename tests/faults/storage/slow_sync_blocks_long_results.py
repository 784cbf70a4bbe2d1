# Bug 112: fixed
"""If the workers' disks take 2 s for a sync, no result above 512 KiB is ever stored, and its job stays paused.

The manual allows a disk 12 s, and checkpoints do succeed. But the leader waits only 3 s for an upload, which needs two
syncs, so each try fails and its file is deleted again. strace delays the workers' fsync and fdatasync calls.

--control delays them by 1 s.
"""

import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job

SYNC_DELAY_SECONDS = 1 if IS_CONTROL else 2
TIMEOUT_SECONDS = 75

with Cluster() as cluster:
    for name in cluster.list_names("worker"):
        cluster.kill_process(name)
        cluster.restart_process(
            name,
            [
                "strace",
                "-D",
                "-f",
                "-qq",
                "--seccomp-bpf",
                "-o",
                "/dev/null",
                "-e",
                "trace=fsync,fdatasync",
                "-e",
                f"inject=fsync,fdatasync:delay_exit={SYNC_DELAY_SECONDS}s",
            ],
        )
    time.sleep(6)
    checkpoint_job_id = cluster.submit_job(
        {**build_long_result_job(0, repeat=2), "checkpoint": {"keep_operator": True}}
    )
    status = cluster.wait_for_job(cluster.submit_job(build_long_result_job(0)), TIMEOUT_SECONDS)
    print(
        "a job with a kept operator:",
        cluster.get_status(checkpoint_job_id)["state"],
        "; workers:",
        [(worker["state"], worker["message"]) for worker in cluster.get_cluster_status()["workers"]],
    )
has_fault = status["state"] != "succeeded"
print(
    f"{'FAULT' if has_fault else 'OK'}: within {TIMEOUT_SECONDS} s, the job with the long result is "
    f"{status['state']}: {status['message']!r}"
)
sys.exit(has_fault)
