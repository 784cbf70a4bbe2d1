# Bug 430: fixed, slow
"""A large job starves behind later jobs of equal priority, which two users submit one after another.

A new job of a user without a thread starts before its forecast, and so ignores the memory that the large job has
claimed. It keeps that memory when the forecast arrives. With `--control` only one user submits jobs, so that none
overlap. With `--spread` the large job needs three workers.
"""

import sys
import threading
import time

from capacity_helpers import IS_CONTROL, build_chain_job, build_quench_job, exit_with_verdict, start_cluster
from cluster_helpers import wait_until

MAX_LATER_JOB_COUNT = 8
JOBS_PER_USER = 12
IS_SPREAD = "--spread" in sys.argv
REPEATS = (50,) if IS_CONTROL else (50, 75)


def submit_jobs(cluster, repeat):
    token = cluster.issue_token(f"user{repeat}")
    for index in range(JOBS_PER_USER):
        job = build_chain_job(9, 5 * repeat + index, 1e-7) if IS_SPREAD else build_chain_job(10, repeat + index, 1e-7)
        cluster.wait_for_job(cluster.submit_job(job, token), 300)


def count_overtaking_jobs(cluster, job_id):
    """Count the jobs that started and succeeded after the first claim of job `job_id`."""
    earlier_ids, has_claim, job_count = set(), False, 0
    for event in cluster.list_log_events("run_blocked", "attempt_started", "job_finished"):
        if event["job"] == job_id:
            has_claim |= event["event"] == "run_blocked"
        elif event["event"] == "attempt_started" and not has_claim:
            earlier_ids.add(event["job"])
        elif event.get("state") == "succeeded":
            job_count += event["job"] not in earlier_ids
    return job_count


with start_cluster(3, 125, thread_count=2) if IS_SPREAD else start_cluster(1, 290, thread_count=4) as cluster:
    for repeat in REPEATS:
        threading.Thread(target=submit_jobs, args=(cluster, repeat), daemon=True).start()
        time.sleep(2)
    job_id = cluster.submit_job(build_quench_job(1e-5), cluster.issue_token("alice"))
    start_time = time.monotonic()
    assert wait_until(
        lambda: (
            cluster.get_status(job_id)["state"] == "succeeded"
            or count_overtaking_jobs(cluster, job_id) >= MAX_LATER_JOB_COUNT
        ),
        300,
        0.5,
    ), cluster.get_status(job_id)
    status, seconds = cluster.get_status(job_id), time.monotonic() - start_time
    job_count = count_overtaking_jobs(cluster, job_id)
    assert any(event["job"] == job_id for event in cluster.list_log_events("run_blocked")), "precondition: a claim"
exit_with_verdict(
    status["state"] != "succeeded",
    f"after {seconds:.0f} s and {job_count} later jobs: "
    f"{status['state']} at layer {status['layer']}; {status['message']}",
)
