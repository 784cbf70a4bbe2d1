# Bug 25: fixed
"""The leader counts a copy of a result on a disk that was emptied while it stored the result.

The leader writes a large result to two workers in turn, and afterwards adds both to its catalog by name. If the first
one has meanwhile returned with an empty disk, the catalog gains a copy that does not exist, and nothing corrects it.
`paulimesh workers` shows that machine as back and 0 jobs with missing copies, which the manual names as the condition
for tolerating the next loss. The next disk is replaced, and the delivered result is lost.
Both reads of the result must have status 200 and the same content.

--control replaces the first disk after the job has succeeded.
"""

import hashlib
import itertools
import sys
import time

from process_helpers import pause_processes
from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

REPAIR_TIMEOUT_SECONDS = 30


def fetch_result_digest(cluster, job_id):
    status, body = cluster.send_with_retries("GET", f"/v1/jobs/{job_id}/result", timeout_seconds=60)
    return (status, hashlib.sha256(body).hexdigest()[:16] if status == 200 else body.decode())


# 216 states and 60,000 repetitions give a result of about 250 MB.
job = {
    **build_long_result_job(0, repeat=60000),
    "initial_states": ["".join(pair) for pair in itertools.product("01+-rl", repeat=2)] * 6,
}
with Cluster(memory="2GiB") as cluster:
    job_id = cluster.submit_job(job)
    pattern = f"*-{job_id}-result-*"
    ((first_holder, *_),) = wait_until(lambda: cluster.list_holders(pattern), 200, 0.01).values()
    if IS_CONTROL:
        cluster.wait_for_job(job_id)
    # The pause keeps the second upload in progress on a machine of any speed.
    other_names = set(cluster.list_names("worker")) - {first_holder}
    with pause_processes(*(cluster.processes[name]["pid"] for name in other_names)):
        time.sleep(0.1)  # The leader receives the first holder's confirmation.
        assert IS_CONTROL or cluster.get_status(job_id)["state"] != "succeeded", (
            "precondition: the upload ended before the disk was emptied"
        )
        cluster.replace_disk(first_holder)
    print(f"{first_holder} has returned with an empty disk; the job is {cluster.get_status(job_id)['state']}")
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    delivered_digest = fetch_result_digest(cluster, job_id)
    wait_until(lambda: any(len(names) >= 2 for names in cluster.list_holders(pattern).values()), REPAIR_TIMEOUT_SECONDS)
    assert wait_until(lambda: cluster.get_cluster_status()["under_replicated_job_count"] == 0, 30)
    holders = max(cluster.list_holders(pattern).values(), key=len)
    print(
        f"the result is on the disks of {holders}; under_replicated_job_count is 0; the leader's view:",
        {worker["name"]: (worker["state"], worker["file_count"]) for worker in cluster.get_cluster_status()["workers"]},
    )
    cluster.replace_disk(next(name for name in holders if name != first_holder))
    time.sleep(3)
    digest = fetch_result_digest(cluster, job_id)
has_fault = delivered_digest[0] != 200 or digest != delivered_digest
print(
    f"FAULT: the result was delivered as {delivered_digest}, and is now {digest}"
    if has_fault
    else "OK: the result is intact"
)
sys.exit(has_fault)
