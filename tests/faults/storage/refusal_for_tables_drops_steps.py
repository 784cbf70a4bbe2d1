# Bug 397: fixed
"""A job whose error estimator's tables fit no remaining worker is refused at its saved layer without its steps.

Its only large worker is killed and forgotten. The refusal must have the steps of the last completed cutoff, a digest
and an operator.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import Cluster, wait_until

REPEAT, LAYERS_PER_STEP = 20, 3
job = build_chain_job(
    24, REPEAT, 0, accuracy={"tolerance": 1e-9}, resources={"workers": 1}, checkpoint={"interval_layers": 3}
)
del job["truncation"]
for layer in job["circuit"]["layers"]:
    for gate in layer:
        gate["angle"] /= 3

with Cluster(worker_count=3, memory="38MiB") as cluster:
    name = cluster.list_names("worker")[-1]
    cluster.kill_process(name)
    cluster.start_processes("--memory", "400MiB")
    assert wait_until(lambda: cluster.get_worker_status(name)["memory_bytes"] > 40e6, 60), "precondition: its memory"
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: (cluster.get_status(job_id)["saved_layer"] or 0) > 2 * REPEAT * LAYERS_PER_STEP, 200), (
        "precondition: a cutoff is completed and saved"
    )
    cluster.kill_process(name)
    assert wait_until(lambda: cluster.run_command("forget", name).returncode == 0, 60), "precondition: forget"
    result = cluster.get_result(job_id)
    assert result["state"] == "refused", f"precondition: {result}"
    assert "compiled job" in result["error"]["message"], f"precondition: {result['error']}"
    point, export = result["points"][0], cluster.run_command("export", job_id, "--largest", 1)
exit_with_verdict(
    not point["steps"] or not point["operator_digest"] or export.returncode != 0,
    f"refused at layer {result['error']['layer']}; the result has {len(point['steps'])} steps and the digest "
    f"{point['operator_digest']}; export: {export.returncode} {export.stderr}",
)
