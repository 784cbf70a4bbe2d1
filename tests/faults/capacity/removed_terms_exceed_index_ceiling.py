# Bug 1500: fixed, slow
"""A job under the layer rule is refused for the index ceiling although it never stores that many terms.

The store keeps the slot of each removed term, and counts it against the ceiling and in `required_count`. `--control`
runs the job with single gates, under the same ceiling.
"""

import json

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict, run_command, run_job, start_cluster
from cluster_helpers import run_locally

CEILING_RATIO = 1.25

job = {
    "model": {
        "type": "hubbard",
        "size": [1, 10],
        "interaction": 4,
        "potentials": [2] * 10,
        "time_step": 0.05,
        "steps": 75,
    },
    "observable": {"quantity": "spin", "site": [0, 5]},
    "truncation": {"cutoff": 1e-5, "rule": "layers"},
}
peak_count = json.loads(run_locally(job, "--threads", "2")[3])["statistics"]["peak_stored_term_count"]
index_ceiling = int(CEILING_RATIO * peak_count)
if IS_CONTROL:
    job["truncation"]["rule"] = "gates"
with start_cluster(2, 600, f"--worker-option=--index-ceiling={index_ceiling}") as cluster:
    job_id, result = run_job(cluster, job | {"resources": {"workers": 1}})
    assert result["state"] in ("succeeded", "refused"), f"precondition: the job ends: {result}"
    if result["state"] == "refused":
        run_command(cluster, "resume", job_id)
        print(f"after a resume without changes: {cluster.wait_for_job(job_id, 100)['state']}")
exit_with_verdict(
    result["state"] == "refused", f"peak {peak_count} stored terms, ceiling {index_ceiling}; {describe_result(result)}"
)
