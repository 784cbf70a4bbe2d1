# Bug 115: fixed
"""A large job makes no progress while other users submit short jobs with `priority` 1, at about half a thread of load.

Each short job suspends the large run. After the restart, the next suspension is ordered before the restore has ended,
and the run stops again without a step. `--control` submits the same short jobs with `priority` 0.
"""

import time

from capacity_helpers import END_STATES, IS_CONTROL, build_quench_job, exit_with_verdict, start_cluster, wait_for_status

ARRIVAL_SECONDS = 1.2
MAX_STALL_SECONDS = 60
with start_cluster(2, 200) as cluster:
    tokens = [cluster.issue_token(f"user{index}") for index in range(40)]
    job_id = cluster.submit_job(
        build_quench_job(cutoff=1e-5, step_count=40, checkpoint={"interval_layers": 105}), tokens[0]
    )
    status = wait_for_status(cluster, job_id, lambda status: status["saved_layer"])
    highest_layer, advanced_at, short_job_ids = status["layer"], time.monotonic(), []
    while status["state"] not in END_STATES and time.monotonic() < advanced_at + MAX_STALL_SECONDS:
        index = len(short_job_ids)
        short_job = build_quench_job(cutoff=4e-5 + index * 1e-9, step_count=20, priority=0 if IS_CONTROL else 1)
        short_job_ids.append(cluster.submit_job(short_job, tokens[1 + index % 39]))
        time.sleep(ARRIVAL_SECONDS)
        status = cluster.get_status(job_id)
        if status["layer"] > highest_layer:
            highest_layer, advanced_at = status["layer"], time.monotonic()
    events = [
        event["event"]
        for event in cluster.list_log_events("attempt_suspended", "attempt_discarded", "capacity_exceeded")
        if event["job"] == job_id
    ]
    print("events of the large job:", {name: events.count(name) for name in set(events)})
    short_seconds = [
        item["finished_at"] - item["started_at"]
        for item in map(cluster.get_status, short_job_ids)
        if item["finished_at"]
    ]
    print(
        f"{len(short_seconds)} of {len(short_job_ids)} short jobs ended, in "
        f"{sum(short_seconds) / max(len(short_seconds), 1):.2f} s each, on 2 threads"
    )
exit_with_verdict(
    status["state"] != "succeeded",
    f"the large job is {status['state']} at layer {status['layer']} of {status['layer_count']}; its highest layer, "
    f"{highest_layer}, was reached {time.monotonic() - advanced_at:.0f} s ago; message: {status['message']!r}",
)
