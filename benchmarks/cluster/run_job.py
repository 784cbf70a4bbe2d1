"""Run a workload on the cluster in $PAULIMESH_CLUSTER, and write its statistics and status history as JSON."""

import argparse
import hashlib
import json
import subprocess
import time
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.workloads import WORKLOADS, build_job

POLL_INTERVAL_SECONDS = 0.25
ACTIVE_STATES = ("queued", "running", "paused")
STATUS_FIELDS = ("state", "message", "layer", "saved_layer", "term_count", "recovery_count")


def run_command(binary: str, *arguments: str, job: Json | None = None) -> Json:
    output = subprocess.check_output([binary, *arguments, "--json"], input=json.dumps(job), text=True)
    document: Json = json.loads(output)
    return document


def hash_points(result: Json) -> str:
    return hashlib.sha256(json.dumps(result["points"], sort_keys=True).encode()).hexdigest()[:16]


def record_job(binary: str, job: Json) -> Json:
    """Print each change of the job's status, and return these changes with the job's statistics."""
    start_time = time.time()
    job_id = run_command(binary, "submit", "-", job=job)["id"]
    history: list[Json] = []
    previous_entry: Json = {}
    while True:
        status = run_command(binary, "status", job_id)
        entry = {field: status[field] for field in STATUS_FIELDS} | {"worker_count": len(status["workers"])}
        if entry != previous_entry:
            history.append({"seconds": round(time.time() - start_time, 2)} | entry)
            print(job_id, *history[-1].values(), flush=True)
        previous_entry = entry
        if status["state"] not in ACTIVE_STATES:
            break
        time.sleep(POLL_INTERVAL_SECONDS)
    result = run_command(binary, "result", job_id)
    return {
        "id": job_id,
        "cutoff": job["truncation"]["cutoff"],
        "start_time": start_time,
        "wall_seconds": status["finished_at"] - status["submitted_at"],
        "points_hash": hash_points(result),
        "statistics": result["statistics"],
        "points": result["points"],
        "history": history,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("--binary", default="paulimesh")
    parser.add_argument("--workload", choices=WORKLOADS, default="hubbard")
    parser.add_argument("--cutoff", type=float, help="replaces the workload's cutoff")
    parser.add_argument("--workers", type=int, help="sets resources.workers; by default the scheduler chooses")
    parser.add_argument("--override", type=json.loads, default={}, help="job fields as JSON")
    arguments = parser.parse_args()
    job = build_job(arguments.workload, arguments.cutoff) | arguments.override
    if arguments.workers:
        job["resources"] = {"workers": arguments.workers}
    record = record_job(arguments.binary, job)
    arguments.output.write_text(json.dumps(record))
    print(json.dumps({field: record[field] for field in ("wall_seconds", "points_hash", "statistics")}))


if __name__ == "__main__":
    main()
