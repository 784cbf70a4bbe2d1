# Bug 39: fixed
"""`resume` of a refused extension discards its delivered result and operator, without `delete` and without a new
result.

The job succeeds with 2 steps, is extended to 12 and is refused after 8, with those values delivered. `resume` with more
capacity and then `cancel` leave only the result of 2 steps: no command returns the 8 steps or their operator.
The workers are drained only to keep the resumed job active until `cancel`.

--control submits 12 steps at once, so that the refusal is the job's first result.
"""

import json
import sys

from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster


def count_steps(process):
    points = json.loads(process.stdout or "{}").get("points") or [{}]
    return len(points[0].get("steps", []))


with Cluster() as cluster:
    job_id = cluster.submit_job(
        build_ising_job(
            12 if IS_CONTROL else 2,
            checkpoint={"keep_operator": True},
            resources={"partition_capacity": 4000, "partitions": 4},
        )
    )
    cluster.wait_for_job(job_id)
    if not IS_CONTROL:
        assert cluster.run_command("extend", job_id, "--repeat", 12).returncode == 0
    assert cluster.wait_for_job(job_id)["state"] == "refused"
    delivered_count = count_steps(cluster.run_command("result", job_id))
    delivered_operator = json.loads(cluster.send_with_retries("GET", f"/v1/jobs/{job_id}/operator")[1])["terms"]
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    assert cluster.run_command("resume", job_id, "--partition-capacity", 100000).returncode == 0
    assert cluster.run_command("cancel", job_id).returncode == 0
    step_counts = {
        " ".join(["result", *options]): count_steps(cluster.run_command("result", job_id, *options))
        for options in ([], ["--previous"], ["--partial"])
    }
    term_counts = [
        len(json.loads(cluster.send_with_retries("GET", f"/v1/jobs/{job_id}/operator{query}")[1]).get("terms", []))
        for query in ("", "?previous=true")
    ]
has_fault = max(step_counts.values()) < delivered_count or len(delivered_operator) not in term_counts
print(
    f"{'FAULT' if has_fault else 'OK'}: {delivered_count} steps and {len(delivered_operator)} terms were delivered; "
    f"steps now: {step_counts}; terms of the current and the previous operator: {term_counts}"
)
sys.exit(has_fault)
