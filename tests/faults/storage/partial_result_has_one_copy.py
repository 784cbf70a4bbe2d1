# Bug 391: fixed
"""A long partial result with one copy replaces the one with two, so the loss of one worker removes saved steps from it.

One of two workers is down while the run writes its next partial result. Then it returns, draining, and the other one is
killed. The paused job's partial result must reach its saved layer. `--control` keeps the first worker up.
"""

import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, wait_until

LAYERS_PER_STEP, MIN_SAVED_LAYER, TIMEOUT_SECONDS = 3, 6000, 300


def list_result_files():
    return {path.name for path in cluster.get_file_directory(member_name).glob("*.result")}


def wait_for_next_result_file():
    file_names = list_result_files()
    assert wait_until(lambda: list_result_files() - file_names, TIMEOUT_SECONDS), "precondition: a new partial result"


with Cluster(worker_count=2) as cluster:
    job = build_chain_job(6, 300_000, 1e-9, resources={"workers": 1}, checkpoint={"interval_layers": MIN_SAVED_LAYER})
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: cluster.get_status(job_id)["saved_layer"], TIMEOUT_SECONDS), "precondition: a save"
    (member_name,) = cluster.get_status(job_id)["workers"]
    (other_name,) = set(cluster.list_names("worker")) - {member_name}
    if not IS_CONTROL:
        cluster.kill_process(other_name)
    for _ in range(2):
        wait_for_next_result_file()
    cluster.call_api("POST", f"/v1/workers/{other_name}/drain")
    cluster.kill_process(member_name)
    if not IS_CONTROL:
        incarnation = cluster.get_worker_status(other_name)["incarnation"]
        cluster.restart_process(other_name)
        assert wait_until(lambda: cluster.get_worker_status(other_name)["incarnation"] != incarnation, TIMEOUT_SECONDS)
    assert wait_until(lambda: cluster.get_status(job_id)["state"] == "paused", TIMEOUT_SECONDS), "precondition: a pause"
    saved_step_count = cluster.get_status(job_id)["saved_layer"] // LAYERS_PER_STEP
    step_count = len(json.loads(cluster.run_command("result", job_id, "--partial").stdout)["points"][0]["steps"])
exit_with_verdict(step_count < saved_step_count, f"{saved_step_count} steps are saved, and the result has {step_count}")
