# Bug 135: fixed
"""With a small `--index-ceiling`, a job is refused with all its terms on one of four workers, also with
`resources.workers`.

The ceiling is 70% of the job's peak, so two workers suffice. Control: a tenfold larger job with the same ratio.
"""

import json
import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, run_binary

job = build_job(steps=10, cutoff=1e-7 if IS_CONTROL else 1e-6, keeps_operator=False, resources={"workers": 4})
peak_term_count = json.loads(run_binary("run", "-", "--threads", 2, input_text=json.dumps(job)).stdout)["statistics"][
    "peak_stored_term_count"
]
with Deployment(
    machine_count=4, etcd_count=1, worker_options=["--index-ceiling", str(int(0.7 * peak_term_count))]
) as deployment:
    assert deployment.start_cluster(), "the cluster did not start"
    result = json.loads(
        deployment.client.run_command("submit", "-", "--wait", "--quiet", input_text=json.dumps(job)).stdout
    )
print(
    f"peak of {peak_term_count} stored terms: {result['state']}, {result['statistics']['remote_branch_count']} "
    f"remote branches; {result.get('error', {}).get('message', '')}"
)
sys.exit(0 if result["state"] == "succeeded" else 1)
