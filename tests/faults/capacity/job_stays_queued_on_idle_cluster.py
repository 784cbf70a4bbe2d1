# Bug 116: fixed
"""A job stays `queued` forever on an idle cluster, "waiting for memory that jobs which started earlier are using".

It has `resources.workers` 2, and its forecast says that its circuit exceeds the smaller of the two workers. That worker
is no candidate but still counts as required, so no placement is ever found. The same job runs on the larger worker if
it starts before its forecast. It must start within MAX_IDLE_SECONDS, and succeed. `--control` gives both workers the
same memory.
"""

import time

from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    build_loop_job,
    exit_with_verdict,
    restart_worker,
    run_command,
    start_cluster,
)
from cluster_helpers import wait_until

MAX_IDLE_SECONDS = 35


def wait_for_forecast(cluster, job_id):
    wait_until(lambda: any(event["job"] == job_id for event in cluster.list_log_events("forecast_received")), 15)


with start_cluster(2, 2048) as cluster:
    if not IS_CONTROL:
        restart_worker(cluster, "worker-1", 48)
    # An earlier job holds both threads, so that the pilot ends before the job starts.
    earlier_id = cluster.submit_job(build_chain_job(qubit_count=5, repeat=20_000, cutoff=0, resources={"workers": 2}))
    wait_for_forecast(cluster, earlier_id)
    time.sleep(0.5)
    job_id = cluster.submit_job(build_loop_job(iteration_count=30_000, resources={"workers": 2}))
    wait_for_forecast(cluster, job_id)
    run_command(cluster, "cancel", earlier_id)
    if wait_until(lambda: cluster.get_status(job_id)["state"] != "queued", MAX_IDLE_SECONDS):
        cluster.wait_for_job(job_id, 120)
    status, workers = cluster.get_status(job_id), cluster.call_api("GET", "/v1/cluster")["workers"]
print("workers:", [(worker["state"], worker["attempt_count"]) for worker in workers])
exit_with_verdict(
    status["state"] != "succeeded", f"on an idle cluster the job is {status['state']}: {status['message']!r}"
)
