# Bug 450: fixed
"""Small runs fail for memory and restart because the worker parses several jobs at the same time.

Parsing a sweep of 4,500 points takes about 18 of the worker's 42 MiB, which no reservation covers, and the parsed job
keeps less than 1 MiB. The worker is paused while its orders arrive, so that the parses overlap. `--control` submits one
sweep.
"""

import os
import random
import signal

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, run_command, start_cluster
from cluster_helpers import wait_until


def build_sweep_job(seed):
    job = build_chain_job(8, 1, 1e-4, resources={"workers": 1})
    field_layer = job["circuit"]["layers"][-1]
    for index, gate in enumerate(field_layer):
        gate.update(scale=gate.pop("angle"), parameter=f"field_{index}")
    generator = random.Random(seed)
    points = [{gate["parameter"]: generator.uniform(0.5, 1.5) for gate in field_layer} for _ in range(4500)]
    return job | {"parameters": points}


def has_started_second_run(cluster, job_id):
    return any(event["job"] == job_id and event["run"] > 0 for event in cluster.list_log_events("attempt_started"))


with start_cluster(1, 80, thread_count=3) as cluster:
    for round_index in range(3):
        tokens = [cluster.issue_token(f"user{index}") for index in range(1 if IS_CONTROL else 3)]
        jobs = [build_sweep_job(10 * round_index + index) for index in range(len(tokens))]
        os.kill(cluster.pids["worker-0"], signal.SIGSTOP)
        job_ids = [cluster.submit_job(job, token) for job, token in zip(jobs, tokens, strict=True)]
        os.kill(cluster.pids["worker-0"], signal.SIGCONT)
        for job_id in job_ids:
            assert wait_until(lambda job_id=job_id: has_started_second_run(cluster, job_id), 120), "a sweep stalls"
        for job_id in job_ids:
            run_command(cluster, "cancel", job_id)
    messages = [event["message"] for event in cluster.list_log_events("capacity_exceeded")]
exit_with_verdict(bool(messages), f"{len(messages)} failures for memory{': ' + messages[0] if messages else ''}")
