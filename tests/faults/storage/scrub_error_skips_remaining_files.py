# Bug 23: fixed
"""One error in the verification after a start leaves all later files unverified, and damaged copies keep counting.

worker-0 returns with a damaged file system that is mounted read-only, as ext4 does after errors. Each of its files has
a flipped bit. The worker finds the first, fails to delete it (EROFS), and abandons the pass, although it has already
postponed the other files by a day. `paulimesh workers` shows the machine as back and 0 jobs with missing copies, which
the manual names as the condition for tolerating the next loss. The next disk is replaced, and delivered results are
lost.

Needs root. --permissions uses another trigger: the files are intact but unreadable (EACCES), as after a restore with
the wrong owner. --control leaves the damaged file system writable.
"""

import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, enter_mount_namespace, run_shell, wait_until

DAMAGED_WORKER, REPLACED_WORKER = "worker-0", "worker-1"
REPAIR_TIMEOUT_SECONDS = 30

enter_mount_namespace()
with Cluster() as cluster:
    delivered_results, exposed_job_ids = {}, []
    while len(exposed_job_ids) < 3:
        job_id = cluster.submit_job(build_long_result_job(len(delivered_results)))
        delivered_results[job_id] = cluster.get_result(job_id)
        if list(cluster.list_holders(f"*-{job_id}-result-*").values()) == [[DAMAGED_WORKER, REPLACED_WORKER]]:
            exposed_job_ids.append(job_id)
    time.sleep(2)
    incarnation = cluster.get_worker_status(DAMAGED_WORKER)["incarnation"]
    cluster.kill_process(DAMAGED_WORKER)
    file_directory, prefix = cluster.get_file_directory(DAMAGED_WORKER), ()
    paths = list(file_directory.glob("*-result-*"))
    if "--permissions" in sys.argv:
        for path in paths:
            path.chmod(0)
        prefix = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")
    else:
        for path in paths:
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        if not IS_CONTROL:
            run_shell(f"mount --bind {file_directory} {file_directory} && mount -o remount,bind,ro {file_directory}")
    cluster.restart_process(DAMAGED_WORKER, prefix)
    wait_until(lambda: cluster.get_worker_status(DAMAGED_WORKER)["incarnation"] != incarnation, 20)
    time.sleep(REPAIR_TIMEOUT_SECONDS)
    worker = cluster.get_worker_status(DAMAGED_WORKER)
    missing_count = cluster.get_cluster_status()["under_replicated_job_count"]
    print(
        f"{REPAIR_TIMEOUT_SECONDS} s after its return with {len(paths)} bad files, {DAMAGED_WORKER} is "
        f"{worker['state']} with file_count "
        f"{worker['file_count']} and message {worker['message']!r}; under_replicated_job_count is {missing_count}"
    )
    print(
        "copies that it has rejected:",
        len(cluster.list_log_events(DAMAGED_WORKER, "copy_discarded", "copy_unreadable")),
    )
    assert missing_count == 0, f"under_replicated_job_count is {missing_count}, expected 0"
    cluster.replace_disk(REPLACED_WORKER)
    results = {job_id: cluster.call_api("GET", f"/v1/jobs/{job_id}/result") for job_id in delivered_results}
    run_shell(f"umount -l {file_directory} || true")
lost_job_ids = [job_id for job_id in results if results[job_id] != delivered_results[job_id]]
print(
    f"FAULT: {len(lost_job_ids)} of {len(results)} delivered results are unavailable: {results[lost_job_ids[0]]}"
    if lost_job_ids
    else "OK: all results are intact"
)
sys.exit(bool(lost_job_ids))
