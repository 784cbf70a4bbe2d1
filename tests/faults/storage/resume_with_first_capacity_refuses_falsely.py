# Bug 47: fixed
"""`resume --partition-capacity` refuses a job that fits, if the job had no capacity before.

A job without `partition_capacity` saves a planned partition map, which for a small operator puts all terms in partition
0. After the resumption, the capacity is checked against that map instead of the job's own. The cluster refuses the job
with counts that no partition of it has, while `paulimesh run` of the job's stored text succeeds. There is no fault. The
job must be active during the request, which may also be rejected.

--control submits the job with a large `partition_capacity`, and resumes it with the same new one.
"""

import sys

from process_helpers import pause_processes
from storage_cluster import ACTIVE_STATES, IS_CONTROL, Cluster, run_locally, wait_until

CAPACITY = 20000
job = {
    "model": {"type": "hubbard", "size": [6, 6], "interaction": 4, "time_step": 0.05, "steps": 14},
    "observable": {"quantity": "density", "site": 14, "spin": "up"},
    "truncation": {"cutoff": 3e-6},
    "resources": {"workers": 3, **({"partition_capacity": 10**9} if IS_CONTROL else {})},
    "checkpoint": {"interval_layers": 1},
}
with Cluster() as cluster:
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: cluster.get_status(job_id)["saved_layer"], 60, 0.005)
    # The job is short, and must not end before the request.
    with pause_processes(*(cluster.processes[name]["pid"] for name in cluster.list_names("worker"))):
        state_before = cluster.get_status(job_id)["state"]
        process = cluster.run_command("resume", job_id, "--partition-capacity", CAPACITY)
        state_after = cluster.get_status(job_id)["state"]
    # An accepted request can make the job refused at once. Any other end may have preceded the request.
    assert state_before in ACTIVE_STATES
    assert state_after in ACTIVE_STATES or (process.returncode == 0 and state_after != "succeeded"), (
        f"precondition: the job must be active during `resume`, but was {state_before} before it and "
        f"{state_after} after it"
    )
    if process.returncode == 2 or "conflict" in process.stderr:
        print("OK: the request was rejected:", process.stderr.strip())
        sys.exit(0)
    result = cluster.get_result(job_id)
    expected_result = run_locally(cluster.call_api("GET", f"/v1/jobs/{job_id}/input"))
has_fault = result["points"] != expected_result["points"]
print(
    f"{'FAULT' if has_fault else 'OK'}: paulimesh run: {expected_result['state']}; cluster: {result['state']} "
    f"{result.get('error', {}).get('message', '')}"
)
sys.exit(has_fault)
