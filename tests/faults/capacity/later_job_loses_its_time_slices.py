# Bug 1150: fixed, slow
"""Two users' long term-budget jobs do not fit together. The later one loses its time slices after a few seconds.

Soon after its turn begins, it gives up a worker for "other jobs". It then lacks memory, and is discarded or suspended
in favor of the earlier job. With --control the budgets are so large that no run gives up a worker.
"""

import datetime
import sys
import time

from cluster_helpers import LocalCluster

MAX_TERM_COUNT = 550_000 if "--control" in sys.argv else 450_000
OBSERVATION_SECONDS = 265
MIN_SLICE_SECONDS = 30  # The manual promises 60.
EVENT_NAMES = ("attempt_started", "attempt_suspended", "attempt_discarded", "attempt_resized")


def build_job(interaction):
    return {
        "model": {"type": "hubbard", "size": [4, 4], "interaction": interaction, "time_step": 0.025, "steps": 6000},
        "observable": {"quantity": "spin", "site": 5},
        "truncation": {"max_terms": MAX_TERM_COUNT},
    }


with LocalCluster("--workers", "2", "--threads", "1", "--memory", "128M") as cluster:
    first_id = cluster.submit_job(build_job(4), cluster.issue_token("first"))
    time.sleep(8)
    second_id = cluster.submit_job(build_job(3), cluster.issue_token("second"))
    time.sleep(OBSERVATION_SECONDS)
    names = {first_id: "first", second_id: "second"}
    print("layers:", {name: cluster.get_status(job_id)["layer"] for job_id, name in names.items()})
    events = cluster.list_log_events(*EVENT_NAMES)
    for job_id in names:
        cluster.call_api("POST", f"/v1/jobs/{job_id}/cancel", {})

short_slices = []
turn_owner_id = turn_start_seconds = None
for event in events:
    seconds = datetime.datetime.fromisoformat(event["time"]).timestamp()
    print(event["time"][11:19], names[event["job"]], event["event"], event["worker_count"], event.get("reason", ""))
    if event["event"] not in ("attempt_suspended", "attempt_discarded"):
        continue
    if event["job"] == turn_owner_id and seconds - turn_start_seconds < MIN_SLICE_SECONDS:
        short_slices.append((names[turn_owner_id], round(seconds - turn_start_seconds)))
        turn_owner_id = None
    if event["reason"] == "for another job's turn":
        turn_owner_id, turn_start_seconds = (second_id if event["job"] == first_id else first_id), seconds
if short_slices:
    sys.exit(f"FAULT: slices that ended early, in seconds: {short_slices}")
