# Bug 38: fixed
"""`resume` of a job that was refused for memory replaces its delivered values with a result that has no values.

The first refusal has the values of the completed steps and a digest. The resumed run cannot restore the saved layer on
the same idle cluster, and ends as a second refusal with no step and no digest. That refusal deletes the first one, so
neither `result`, `result --previous` nor `result --partial` returns the values. No process fails.

--control refuses the job for `partition_capacity` instead, so that the saved layer can be restored.
"""

import json
import sys

from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster

RESUME_COUNT = 3
REFUSAL_TIMEOUT_SECONDS = 300  # For up to three attempts at the same step. The verdict does not depend on their time.
MEMORY_LIMITS = ["80MiB", "76MiB", "84MiB", "72MiB"]  # Whether the restore fits varies between runs.


def count_values(cluster, job_id, *options):
    points = json.loads(cluster.run_command("result", job_id, *options).stdout or "{}").get("points") or [{}]
    return sum(value is not None for value in (points[0].get("values") or [[]])[0])


for memory in MEMORY_LIMITS:
    with Cluster(memory=memory, worker_count=4) as cluster:
        fields = {"resources": {"partition_capacity": 20000, "partitions": 4}} if IS_CONTROL else {}
        job_id = cluster.submit_job(build_ising_job(30, cutoff=1e-6, size=(4, 4), symmetry=False, **fields))
        assert cluster.wait_for_job(job_id, REFUSAL_TIMEOUT_SECONDS)["state"] == "refused"
        delivered_count = count_values(cluster, job_id)
        assert delivered_count > 0
        for _ in range(RESUME_COUNT):
            assert cluster.run_command("resume", job_id).returncode == 0
            status = cluster.wait_for_job(job_id, REFUSAL_TIMEOUT_SECONDS)
            value_counts = {
                " ".join(["result", *options]): count_values(cluster, job_id, *options)
                for options in ([], ["--previous"], ["--partial"])
            }
            if has_fault := max(value_counts.values()) < delivered_count:
                break
    if has_fault:
        break
print(f"the job is {status['state']}: {status['message']}")
print(
    f"{'FAULT' if has_fault else 'OK'}: {delivered_count} values were delivered; values after `resume`: {value_counts}"
)
sys.exit(has_fault)
