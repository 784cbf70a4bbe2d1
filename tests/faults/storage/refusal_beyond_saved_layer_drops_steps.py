# Bug 371: fixed, slow
"""A job that loses its large worker after it has run out of memory there is refused without its saved steps.

The job exceeds its only large worker, and the leader repeats the steps since the saved layer. Meanwhile that worker is
killed, and then forgotten. The refusal must have the steps up to its layer, a digest and an operator. --control kills
the worker before the job has exceeded it.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, wait_until

LAYERS_PER_STEP, SAVED_LAYER = 5, 35
job = {
    "model": {"type": "hubbard", "size": [6, 6], "interaction": 4, "time_step": 0.05, "steps": 60, "order": 1},
    "observable": {"quantity": "spin", "site": [2, 2]},
    "truncation": {"cutoff": 1e-6},
    "symmetry": False,
    "checkpoint": {"interval_layers": SAVED_LAYER},
    "resources": {"workers": 1},
}

with Cluster(worker_count=3, memory="38MiB") as cluster:
    name = cluster.list_names("worker")[-1]
    cluster.kill_process(name)
    cluster.start_processes("--memory", "80MiB")
    assert wait_until(lambda: cluster.get_worker_status(name)["memory_bytes"] > 40e6, 30), "precondition: its memory"
    job_id = cluster.submit_job(job)

    def is_kill_due():
        status = cluster.get_status(job_id)
        return status["saved_layer"] if IS_CONTROL else "restarting from a checkpoint" in status["message"]

    assert wait_until(is_kill_due, 200, 0.01), "precondition"
    cluster.kill_process(name)
    status = cluster.get_status(job_id)
    print("at the kill:", status["state"], status["saved_layer"], status["message"])
    assert status["saved_layer"] == SAVED_LAYER, "precondition: a step of over 1 s has caused a protective save"
    assert wait_until(lambda: cluster.run_command("forget", name).returncode == 0, 30), "precondition: forget"
    result = cluster.get_result(job_id)
    assert result["state"] == "refused", f"precondition: {result}"
    point, layer, export = (
        result["points"][0],
        result["error"]["layer"],
        cluster.run_command("export", job_id, "--largest", 1),
    )
exit_with_verdict(
    len(point["steps"]) != layer // LAYERS_PER_STEP or not point["operator_digest"] or export.returncode != 0,
    f"refused at layer {layer}, after {layer // LAYERS_PER_STEP} steps; the result has {len(point['steps'])} steps and "
    f"the digest {point['operator_digest']}; export: {export.returncode} {export.stderr}",
)
