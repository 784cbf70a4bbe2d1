# Bug 318: fixed, slow
"""A job of milliseconds with a higher priority stays queued until the pilots of its user's batch have run.

The leader orders pilots by job id, and starts no run without a forecast while several pilots are pending and the user
has a thread. Five urgent jobs make it likely that one has a late id. --control has a batch of 8 instead of 300 jobs,
which also occupies all threads.
"""

import sys
import time
from pathlib import Path

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict, wait_until

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from cluster_jobs import make_chain_job

TIMEOUT_SECONDS = 30


def build_long_job(index):
    return make_chain_job(index, repeat=5000)


def are_all_workers_busy():
    return all(worker["used_thread_count"] for worker in cluster.run_json_command("workers")["workers"])


def list_urgent_messages():
    return [job["message"] for job in cluster.run_json_command("jobs", "--state", "active", "--tag", "urgent")["jobs"]]


with LocalCluster(memory="2GiB") as cluster:
    for index in range(8 if IS_CONTROL else 300):
        cluster.write_job(f"batch/{index}.json", build_long_job(index))
    for index in range(5):
        cluster.write_job(f"urgent/{index}.json", build_ising_job(index + 1))
    assert cluster.run_command("submit", "batch").returncode == 0
    time.sleep(10)  # Long runs wait up to 5 s for the pilots of other new jobs.
    assert wait_until(are_all_workers_busy, 60), "precondition: the batch occupies all threads"
    assert cluster.run_command("submit", "urgent", "--priority", 100, "--tag", "urgent").returncode == 0
    start_time = time.monotonic()
    wait_until(lambda: not list_urgent_messages(), TIMEOUT_SECONDS, 0.5)
    seconds, messages = time.monotonic() - start_time, list_urgent_messages()
    running_count = len(cluster.run_json_command("jobs", "--state", "running")["jobs"])
    forecast_count = cluster.count_log_events("forecast_received")
report_verdict(
    bool(messages),
    f"after {seconds:.0f} s and {forecast_count} forecasts, {running_count} jobs run; active urgent jobs: {messages}",
)
