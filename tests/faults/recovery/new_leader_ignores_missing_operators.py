# Bug 27: fixed
"""After a change of leader, a finished job whose kept operator is on no live worker is not counted as missing copies.

Both holders of a kept operator are down with intact disks. The first leader reports 1 job with missing copies; the next
leader reports 0, which is the manual's condition for giving up a disk. `export` fails meanwhile.

--control leaves out the change of leader.
"""

import sys
import time

from recovery_cluster import build_ising_job, replace_leader
from storage_cluster import IS_CONTROL, Cluster, wait_until

with Cluster(worker_count=4) as cluster:
    job_id = cluster.submit_job(build_ising_job(4, checkpoint={"keep_operator": True}))
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    time.sleep(1)
    holders = {name for names in cluster.list_holders(f"*{job_id}*").values() for name in names}
    for name in holders:
        cluster.kill_process(name)
    assert wait_until(lambda: all(cluster.get_worker_status(name)["state"] == "down" for name in holders), 20)
    time.sleep(1)
    print(
        f"{sorted(holders)} are down; under_replicated_job_count is "
        f"{cluster.get_cluster_status()['under_replicated_job_count']}"
    )
    if not IS_CONTROL:
        replace_leader(cluster)
    time.sleep(8)
    missing_count = cluster.get_cluster_status()["under_replicated_job_count"]
    export_status, export_text = cluster.send_request("GET", f"/v1/jobs/{job_id}/operator")
    print(f"the export gets status {export_status}: {export_text[:200]}")
has_fault = missing_count == 0 and export_status != 200
print(
    f"{'FAULT' if has_fault else 'OK'}: under_replicated_job_count is {missing_count} while the kept operator has "
    f"no live copy"
)
sys.exit(has_fault)
