# Bug 29: fixed
"""A file that is truncated soon after it was written keeps counting as a copy for a day.

The manual says that a worker verifies a file when its size or modification time changes. But the worker first records
both at its next directory scan, 2 s or more after the write, and takes whatever it finds then as the original.

--control truncates the file 5 s after the write.
"""

import os
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

with Cluster() as cluster:
    job_id = cluster.submit_job(build_long_result_job(0))
    pattern = f"*-{job_id}-result-*"
    ((file_name, (damaged_worker, *_)),) = wait_until(lambda: cluster.list_holders(pattern), 60, 0.002).items()
    if IS_CONTROL:
        time.sleep(5)
    file_size = (cluster.get_file_directory(damaged_worker) / file_name).stat().st_size
    os.truncate(cluster.get_file_directory(damaged_worker) / file_name, file_size // 2)
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"

    def count_intact_copies():
        return sum(
            path.stat().st_size == file_size
            for name in cluster.list_names("worker")
            for path in cluster.get_file_directory(name).glob(pattern)
        )

    has_fault = not wait_until(lambda: count_intact_copies() >= 2, 30, 0.5)
    print(
        f"{'FAULT' if has_fault else 'OK'}: within 30 s the result has {count_intact_copies()} intact copies; "
        f"under_replicated_job_count is {cluster.get_cluster_status()['under_replicated_job_count']}"
    )
sys.exit(has_fault)
