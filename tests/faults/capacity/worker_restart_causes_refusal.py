# Bug 122: fixed
"""A job that succeeds without a fault ends as `refused`, without a digest, if a worker restarts once while it runs.

The restore of the saved layer needs more memory than the uninterrupted run. The leader treats the failed restore as a
growth step beyond capacity. The job must succeed from its saved layer, without a restart from layer 0.
`--drain` drains the worker instead, and `--control` leaves out the restart.
"""

import sys

from capacity_helpers import (
    END_STATES,
    IS_CONTROL,
    build_chain_job,
    describe_result,
    exit_with_verdict,
    run_command,
    run_job,
    start_cluster,
    wait_for_result,
    wait_for_status,
)
from cluster_helpers import wait_until

SAVED_LAYER = 12


def list_start_layers(cluster, job_id):
    """Return the layer from which each attempt of `job_id` started."""
    return [event["layer"] for event in cluster.list_log_events("attempt_started") if event["job"] == job_id]


job = build_chain_job(
    qubit_count=11, repeat=7, cutoff=0, resources={"workers": 1}, checkpoint={"interval_layers": SAVED_LAYER}
)
with start_cluster(2, 120) as cluster:
    _, expected = run_job(cluster, job)
    assert expected["state"] == "succeeded", f"precondition: {describe_result(expected)}"
    job_id = cluster.submit_job(job)
    status = wait_for_status(cluster, job_id, lambda status: status["saved_layer"] == SAVED_LAYER and status["workers"])
    attempt_count = len(list_start_layers(cluster, job_id))
    if "--drain" in sys.argv:
        run_command(cluster, "drain", status["workers"][0])
    elif not IS_CONTROL:
        cluster.kill_process(status["workers"][0])
        cluster.start_processes()
    reported_layers = []

    def has_job_ended():
        status = cluster.get_status(job_id)
        if status.get("state") == "running":
            reported_layers.append(status["layer"])
        return status.get("state") in END_STATES

    highest_layer = -1
    while not wait_until(has_job_ended, 100, 0.02) and max(reported_layers, default=-1) > highest_layer:
        highest_layer = max(reported_layers)
    result = wait_for_result(cluster, job_id, 1)
    # The coordinator writes its log asynchronously.
    wait_until(lambda: any(event["job"] == job_id for event in cluster.list_log_events("job_finished")), 30)
    start_layers = list_start_layers(cluster, job_id)[attempt_count:]
    assert IS_CONTROL or "--drain" in sys.argv or start_layers or result["state"] != "succeeded", (
        "precondition: the job ended before the kill"
    )
    min_layer = min([SAVED_LAYER, *start_layers, *reported_layers])
    outcome = f"{describe_result(result)}; operator_digest {result.get('points', [{}])[0].get('operator_digest')}"
    if result["state"] == "refused":
        run_command(cluster, "resume", job_id)
        outcome += f"; after `resume`: {wait_for_result(cluster, job_id)['state']}"
exit_with_verdict(
    result.get("points") != expected["points"] or min_layer < SAVED_LAYER,
    f"without a fault: succeeded; second submission: {outcome}; lowest layer after layer {SAVED_LAYER} was saved: "
    f"{min_layer}",
)
