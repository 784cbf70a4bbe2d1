# Bug 44: fixed
"""In a job with several refused points, only the first can be exported, and the others lose their saved layers.

Each refused point is reported with the digest of its unchanged operator, which the cluster has saved on two machines.
The leader then deletes the checkpoints of all but the first. `export ID --point 1` fails, although `export JOB --point
1` writes that operator, and `resume` recomputes the point from layer 0. There is no fault.

--control gives point 0 a field of 0, so that point 1 is the first refused one.
"""

import json
import sys

from storage_cluster import IS_CONTROL, Cluster, run_locally

job = {
    "model": {"type": "ising", "size": [3, 4], "field": {"parameter": "h"}, "time_step": 0.1, "steps": 8},
    "initial_states": ["0" * 12],
    "observable": {"quantity": "spin", "site": 5},
    "truncation": {"cutoff": 1e-4},
    "parameters": [{"h": 0 if IS_CONTROL else 1}, {"h": 1.2}],
    "resources": {"partitions": 8, "partition_capacity": 50},
}
expected_terms = sorted(run_locally(job, "export", "--point", "1")["terms"])
with Cluster() as cluster:
    job_id = cluster.submit_job(job)
    result = cluster.get_result(job_id)
    export = cluster.run_command("export", job_id, "--point", 1)
    cluster.call_api("POST", f"/v1/jobs/{job_id}/resume", {"partition_capacity": 10**6})
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    saved_layer = max(
        event["layer"] for event in cluster.list_log_events("coordinator", "checkpoint_committed") if event["run"] == 1
    )
    resumed_layer = [
        event["layer"] for event in cluster.list_log_events("coordinator", "attempt_started") if event["run"] == 1
    ][-1]
print(
    f"state {result['state']}; point 1 has finished={result['points'][1]['finished']} and digest "
    f"{result['points'][1]['operator_digest']}"
)
has_export = export.returncode == 0 and sorted(json.loads(export.stdout)["terms"]) == expected_terms
has_fault = not has_export or resumed_layer < saved_layer
print(
    f"{'FAULT' if has_fault else 'OK'}: point 1 had saved layer {saved_layer} and resumed from layer {resumed_layer}; "
    f"export --point 1 has exit code {export.returncode} {export.stderr.strip()}"
)
sys.exit(has_fault)
