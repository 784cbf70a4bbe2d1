# Bug 317: fixed
"""A job that is refused after its worker was forgotten loses steps that were saved, and that `--partial` has shown.

The job's large worker is drained, stopped and forgotten, as in the manual. The two small ones cannot restore the saved
layer, so the job is refused at that layer. Its result must have the steps up to there, but has those of a failed
recomputation from layer 0. --control submits the job again after `forget`, so that it is refused without a restore.
"""

import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, wait_until

LAYERS_PER_STEP, MIN_SAVED_LAYER = 3, 30
job = build_chain_job(10, 2000, 1e-9, checkpoint={"interval_layers": 6})


def get_point(cluster, job_id, *options):
    return json.loads(cluster.run_command("result", job_id, *options).stdout)["points"][0]


with Cluster(worker_count=3, memory="40MiB") as cluster:
    name = cluster.list_names("worker")[-1]
    cluster.kill_process(name)
    cluster.start_processes("--memory", "400MiB")
    assert wait_until(lambda: cluster.get_worker_status(name)["memory_bytes"] > 100e6, 30), "precondition: its memory"
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: (cluster.get_status(job_id)["saved_layer"] or 0) >= MIN_SAVED_LAYER, 100), "precondition"
    cluster.run_command("drain", name, "--wait").check_returncode()
    assert wait_until(lambda: cluster.get_status(job_id)["state"] == "paused", 60), "precondition: the job pauses"
    partial_count = len(get_point(cluster, job_id, "--partial")["steps"])
    print(f"paused with saved_layer {cluster.get_status(job_id)['saved_layer']}; --partial has {partial_count} steps")
    cluster.kill_process(name)
    assert wait_until(lambda: cluster.run_command("forget", name).returncode == 0, 30), "precondition: forget"
    if IS_CONTROL:
        cluster.run_command("cancel", job_id)
        job_id = cluster.submit_job(job)
    status = cluster.wait_for_job(job_id)
    assert status["state"] == "refused", f"precondition: {status}"
    point, layer = get_point(cluster, job_id), status["error"]["layer"]
    print(status["error"])
exit_with_verdict(
    len(point["steps"]) != layer // LAYERS_PER_STEP or not point["operator_digest"],
    f"refused at layer {layer}, after {layer // LAYERS_PER_STEP} steps; the result has {len(point['steps'])} steps and "
    f"the digest {point['operator_digest']}",
)
