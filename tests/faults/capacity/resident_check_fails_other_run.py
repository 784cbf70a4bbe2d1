# Bug 125: fixed
"""Runs of under 1e5 terms fail for memory and restart because another run's planner fills the process.

The resident-memory check is for the whole process, so it fails whichever run allocates next. The manual says that the
run that overran is restarted. `--control` submits no spread jobs.
"""

import random
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, run_command, start_cluster


def build_gradient_job(qubit_count, repeat, cutoff, point_count, worker_count, seed):
    job = build_chain_job(qubit_count, repeat, cutoff, gradient=True, resources={"workers": worker_count})
    field_layer = job["circuit"]["layers"][-1]
    for index, gate in enumerate(field_layer):
        gate.update(scale=gate.pop("angle"), parameter=f"field_{index}")
    generator = random.Random(seed)
    return job | {
        "parameters": [
            {gate["parameter"]: generator.uniform(0.5, 1.5) for gate in field_layer} for _ in range(point_count)
        ]
    }


def list_failure_messages(cluster, job_ids):
    return [event["message"] for event in cluster.list_log_events("capacity_exceeded") if event["job"] in job_ids]


with start_cluster(2, 80, thread_count=3) as cluster:
    sweep_ids = [
        cluster.submit_job(build_gradient_job(8, 3, 1e-4, 3000, 1, seed), cluster.issue_token(f"user{seed}"))
        for seed in range(2)
    ]
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline and not list_failure_messages(cluster, sweep_ids):
        spread_id = None if IS_CONTROL else cluster.submit_job(build_gradient_job(9, 4, 1e-7, 2, 2, seed=0))
        time.sleep(2)
        if spread_id:
            run_command(cluster, "cancel", spread_id)
    messages = list_failure_messages(cluster, sweep_ids)
exit_with_verdict(
    bool(messages), f"{len(messages)} failures of the small sweeps' runs{': ' + messages[0] if messages else ''}"
)
