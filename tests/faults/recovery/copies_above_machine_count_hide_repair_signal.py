# Bug 31: fixed
"""One finished job with `checkpoint.copies` above the machine count keeps `with missing copies` above 0 for as long as
it exists.

The manual allows the next disk loss only at `0 with missing copies`. Every machine of this healthy cluster holds every
file of the job, so nothing can be repaired, and that condition is never met.

--control asks for as many copies as there are machines.
"""

import sys
import time

from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster, wait_until

with Cluster() as cluster:
    job_id = cluster.submit_job(
        build_ising_job(4, checkpoint={"keep_operator": True, "copies": 3 if IS_CONTROL else 4})
    )
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    time.sleep(1)
    has_fault = not wait_until(lambda: cluster.get_cluster_status()["under_replicated_job_count"] == 0, 30, 0.5)
    print(
        f"{'FAULT' if has_fault else 'OK'}: under_replicated_job_count is "
        f"{cluster.get_cluster_status()['under_replicated_job_count']}; "
        f"copies of each file on 3 machines: {[len(names) for names in cluster.list_holders(f'*{job_id}*').values()]}"
    )
sys.exit(has_fault)
