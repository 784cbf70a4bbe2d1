# Bug 47: fixed
"""After `resume` with a lower `partition_capacity`, the refusal and `points` differ from `paulimesh run` of the stored
job file.

The saved operator already exceeds the new capacity. The refusal names a `term_count` far above `capacity`, and a later
layer than every other execution of that job file.

--control raises the capacity instead.
"""

import sys

from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster, run_locally

with Cluster() as cluster:
    job_id = cluster.submit_job(build_ising_job(12, resources={"partition_capacity": 4000, "partitions": 4}))
    assert cluster.wait_for_job(job_id)["state"] == "refused"
    cluster.run_command("resume", job_id, "--partition-capacity", 8000 if IS_CONTROL else 20)
    result = cluster.get_result(job_id)
    expected = run_locally(cluster.call_api("GET", f"/v1/jobs/{job_id}/input"))
has_fault = (result["points"], result["error"]) != (expected["points"], expected["error"])
print(f"{'FAULT' if has_fault else 'OK'}: cluster: {result['error']['message']}; run: {expected['error']['message']}")
sys.exit(has_fault)
