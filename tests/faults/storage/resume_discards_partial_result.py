# Bug 399: fixed
"""`resume` of a paused job with a higher capacity deletes its long partial result, although it keeps the saved layer.

One worker is draining and the other is killed, so the job pauses. `result --partial` must reach the saved layer before
and after `resume`. `--control` omits the `resume`.
"""

import json
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, wait_until

LAYERS_PER_STEP, TIMEOUT_SECONDS = 3, 120


def count_partial_steps():
    return len(json.loads(cluster.run_command("result", job_id, "--partial").stdout)["points"][0]["steps"])


with Cluster(worker_count=2) as cluster:
    resources = {"workers": 1, "partition_capacity": 1_000_000}
    job = build_chain_job(6, 300_000, 1e-9, resources=resources, checkpoint={"interval_layers": 6000})
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: cluster.get_status(job_id)["saved_layer"], TIMEOUT_SECONDS), "precondition: a save"
    (member_name,) = cluster.get_status(job_id)["workers"]
    (other_name,) = set(cluster.list_names("worker")) - {member_name}
    cluster.call_api("POST", f"/v1/workers/{other_name}/drain")
    cluster.kill_process(member_name)
    assert wait_until(lambda: cluster.get_status(job_id)["state"] == "paused", TIMEOUT_SECONDS), "precondition: a pause"
    initial_step_count = count_partial_steps()
    if not IS_CONTROL:
        process = cluster.run_command("resume", job_id, "--partition-capacity", 2_000_000)
        assert process.returncode == 0, process.stderr
    time.sleep(5)
    status = cluster.get_status(job_id)
    saved_step_count, step_count = status["saved_layer"] // LAYERS_PER_STEP, count_partial_steps()
    file_count = len(list(cluster.get_file_directory(other_name).glob("*.result")))
exit_with_verdict(
    step_count < saved_step_count,
    f"the job is {status['state']} with {saved_step_count} saved steps; its partial result had {initial_step_count} "
    f"steps and now has {step_count}; the live worker has {file_count} result files",
)
