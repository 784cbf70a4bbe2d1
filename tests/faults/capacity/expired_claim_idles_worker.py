# Bug 495: fixed, slow
"""A claim that was made without a forecast or behind another claim bars backfilling, so a worker is idle for hours.

Bob's job of many hours holds one of two workers. Alice submits a job that needs both, two that need one, and another
that needs both. Bob's later job of a few seconds ends in time, so it must run on the idle worker. `--control` omits
Alice's last job.
"""

from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    build_quench_job,
    exit_with_verdict,
    start_cluster,
    wait_for_status,
)
from cluster_helpers import wait_until


def submit_job(name, job, expected_event):
    job_ids[name] = job_id = cluster.submit_job(job, tokens[name.split("-")[0]])
    has_event = lambda: any(event["job"] == job_id for event in cluster.list_log_events(expected_event))  # noqa: E731
    assert wait_until(has_event, 30), f"precondition: {expected_event} of {name}"
    return job_id


with start_cluster(2, 80, thread_count=4) as cluster:
    tokens, job_ids = {user: cluster.issue_token(user) for user in ("alice", "bob")}, {}
    long_id = submit_job("bob-long", build_chain_job(10, 100_000, 1e-9, resources={"workers": 1}), "forecast_received")
    wait_for_status(cluster, long_id, lambda status: status["term_count"] > 1e6)
    submit_job("alice-spread1", build_quench_job(1.9e-5), "run_blocked")
    single_job = build_chain_job(10, 20, 1e-9, resources={"workers": 1})
    single_ids = [submit_job("alice-single1", single_job, "forecast_received")]
    single_job["circuit"]["repeat"] = 12
    single_ids.append(submit_job("alice-single2", single_job, "forecast_received"))
    if not IS_CONTROL:
        submit_job("alice-spread2", build_quench_job(1.91e-5), "forecast_received")
    for job_id in single_ids:
        assert cluster.wait_for_job(job_id, 60)["state"] == "succeeded", (
            "precondition: Alice's short jobs are backfilled"
        )
    status = cluster.wait_for_job(
        submit_job("bob-short", build_chain_job(9, 30, 1e-9, resources={"workers": 1}), "forecast_received"), 20
    )
    names = {job_id: name for name, job_id in job_ids.items()}
    for event in cluster.list_log_events(
        "run_blocked", "attempt_started", "attempt_discarded", "attempt_suspended", "job_finished"
    ):
        fields = [event.get(key, "") for key in ("reason", "operator_bytes", "worker_count", "predicted_wait_seconds")]
        print(event["time"][14:], names[event["job"]], event["event"], *fields)
    attempt_counts = [worker["attempt_count"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"]]
exit_with_verdict(
    status["state"] != "succeeded",
    f"Bob's short job is {status['state']} ({status['message']}); attempts on the workers: {attempt_counts}",
)
