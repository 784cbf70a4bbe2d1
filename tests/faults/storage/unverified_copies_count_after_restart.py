# Bug 24: fixed
"""A worker that returns with a damaged disk is shown as back with 0 missing copies before it has verified its files.

The manual says that the cluster tolerates the loss of another disk once `paulimesh workers` shows that. But a starting
worker registers every file name as a copy, and verifies them afterwards, which takes as long as reading the whole disk.
Here strace delays each read of worker-0 by 1 s, in place of a store of many gigabytes. The script follows the manual,
replaces the next disk, and delivered results are lost. Every result must equal the delivered one at the end.

--control also waits until the worker has rejected its damaged files.
"""

import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

DAMAGED_WORKER, REPLACED_WORKER = "worker-0", "worker-1"

with Cluster() as cluster:
    delivered_results, exposed_count = {}, 0
    while exposed_count < 3:
        job_id = cluster.submit_job(build_long_result_job(len(delivered_results)))
        delivered_results[job_id] = cluster.get_result(job_id)
        assert delivered_results[job_id].get("state") == "succeeded", f"precondition: {delivered_results[job_id]}"
        exposed_count += list(cluster.list_holders(f"*-{job_id}-result-*").values()) == [
            [DAMAGED_WORKER, REPLACED_WORKER]
        ]
    time.sleep(2)
    incarnation = cluster.get_worker_status(DAMAGED_WORKER)["incarnation"]
    cluster.kill_process(DAMAGED_WORKER)
    paths = list(cluster.get_file_directory(DAMAGED_WORKER).glob("*-result-*"))
    for path in paths:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    cluster.restart_process(
        DAMAGED_WORKER,
        [
            "strace",
            "-D",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            "trace=pread64",
            "-e",
            "inject=pread64:delay_exit=1000000",
            *(f"--trace-path={path}" for path in paths),
        ],
    )

    def is_repaired():
        status = cluster.get_cluster_status()
        worker = next(worker for worker in status["workers"] if worker["name"] == DAMAGED_WORKER)
        return (
            worker["incarnation"] != incarnation
            and worker["state"] == "up"
            and status["under_replicated_job_count"] == 0
        )

    def count_rejected_copies():
        return len(cluster.list_log_events(DAMAGED_WORKER, "copy_discarded"))

    if IS_CONTROL:
        assert wait_until(lambda: count_rejected_copies() >= len(paths), 90)
    assert wait_until(lambda: is_repaired() and not time.sleep(2) and is_repaired(), 240)
    print(
        f"{DAMAGED_WORKER} has been up with 0 missing copies for 2 s, and has rejected {count_rejected_copies()} "
        f"of its {len(paths)} damaged files"
    )
    cluster.replace_disk(REPLACED_WORKER)
    results = {job_id: cluster.call_api("GET", f"/v1/jobs/{job_id}/result") for job_id in delivered_results}
    lost_job_ids = [job_id for job_id in results if results[job_id] != delivered_results[job_id]]
print(
    f"FAULT: {len(lost_job_ids)} of {len(results)} delivered results are unavailable or differ: "
    f"{str(results[lost_job_ids[0]])[:300]}"
    if lost_job_ids
    else "OK: all results are intact"
)
sys.exit(bool(lost_job_ids))
