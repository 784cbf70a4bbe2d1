# Bug 395: fixed, slow
"""A running job that needs 274 of its worker's 378 MiB is refused for memory while other users submit their jobs.

Each pilot may parse a job of up to 1/16 of the worker's memory outside the pilots' common budget, and there is one
pilot for each thread. The attempt that then lacks memory still counts as alone on its worker. The other jobs are 12x12
Hubbard ramps of 70 steps. With `--control` their interaction is constant, so that their parsed form is small.
"""

import threading

from capacity_helpers import (
    END_STATES,
    IS_CONTROL,
    build_chain_job,
    describe_result,
    exit_with_verdict,
    start_cluster,
    wait_for_status,
)
from cluster_helpers import wait_until

USER_COUNT = 20
JOBS_PER_USER = 40
RAMP_STEP_COUNT = 70


def build_ramp_job(final_interaction):
    values = [final_interaction * (index + 1) / RAMP_STEP_COUNT for index in range(RAMP_STEP_COUNT)]
    return {
        "model": {
            "type": "hubbard",
            "size": [12, 12],
            "interaction": final_interaction if IS_CONTROL else {"values": values},
            "time_step": 0.025,
            "steps": RAMP_STEP_COUNT,
        },
        "observable": {"quantity": "double_occupancy", "site": [6, 6]},
        "truncation": {"cutoff": 3e-2},
    }


def submit_ramp_jobs(cluster, large_job_id, user_index):
    token = cluster.issue_token(f"user{user_index}")
    for index in range(JOBS_PER_USER):
        wait_until(lambda: cluster.get_status(large_job_id)["state"] != "queued", 100, 0.05)
        if cluster.get_status(large_job_id)["state"] in END_STATES:
            return
        cluster.submit_job(build_ramp_job(2 + user_index / 2 + index / 100), token)


with start_cluster(1, 480, thread_count=16) as cluster:
    job_id = cluster.submit_job(build_chain_job(11, 20, 1e-7), cluster.issue_token("alice"))
    wait_for_status(cluster, job_id, lambda status: status["layer"] >= 21)
    threads = [threading.Thread(target=submit_ramp_jobs, args=(cluster, job_id, index)) for index in range(USER_COUNT)]
    for thread in threads:
        thread.start()
    status = cluster.wait_for_job(job_id, 400)
    for thread in threads:
        thread.join()
    for event in cluster.list_log_events("capacity_exceeded", "attempt_started"):
        if event["job"] == job_id:
            print(event["time"], event["event"], event.get("layer", event.get("message")))
    print(cluster.count_log_events("forecast_received"), "pilots")
    assert status["state"] in END_STATES, status
exit_with_verdict(status["state"] != "succeeded", describe_result(status))
