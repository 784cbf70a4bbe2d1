"""Submit the night to a cluster at once, and write every job's times, statistics and points hash as JSON."""

import argparse
import hashlib
import json
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.night.jobs import USER_COUNT
from benchmarks.night.references import BINARY

PROBE_INTERVAL_SECONDS = 0.5
PROBES_PER_SAMPLE = 4
LIGHT_USER = "light"
WORKER_FIELDS = ("used_thread_count", "attempt_count", "memory_used_bytes")
JOB_FIELDS = ("name", "state", "layer", "term_count", "thread_count", "memory_bytes", "estimated_end_at", "message")


def run_client(cluster: Path, *arguments: object, timeout_seconds: float | None = None) -> str:
    command = [BINARY, *map(str, arguments), "--cluster", str(cluster), "--timeout", "120"]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=timeout_seconds).stdout


def hash_points(result: Json) -> str:
    return hashlib.sha256(json.dumps(result["points"], sort_keys=True).encode()).hexdigest()[:16]


def submit_jobs(cluster: Path, path: Path, user: str, deadline: float) -> float | None:
    """Return the seconds until the client had the results of all jobs in `path`, or None at `deadline`."""
    start_time = time.time()
    try:
        run_client(cluster, "submit", path, "--user", user, "--wait", "--quiet", timeout_seconds=deadline - start_time)
    except subprocess.TimeoutExpired:
        return None
    return time.time() - start_time


def list_jobs(cluster: Path, *options: str) -> list[Json]:
    return [job for job in json.loads(run_client(cluster, "jobs", *options))["jobs"] if job["user"] != LIGHT_USER]


def sample_cluster(cluster: Path) -> Json:
    sample_time = time.time()
    workers = json.loads(run_client(cluster, "workers"))["workers"]
    jobs = [
        {field: job[field] for field in JOB_FIELDS} | {"worker_count": len(job["workers"])}
        for job in list_jobs(cluster)
        if job["started_at"] and not job["finished_at"]
    ]
    return {"time": sample_time, "jobs": jobs} | {field: [item[field] for item in workers] for field in WORKER_FIELDS}


def describe_job(cluster: Path, status: Json) -> Json:
    if status["state"] != "succeeded":
        return status
    result = json.loads(run_client(cluster, "result", status["id"]))
    return status | {"statistics": result["statistics"], "points_hash": hash_points(result)}


def record_night(cluster: Path, directory: Path, timeout_seconds: float) -> Json:
    """Each user runs one `submit --wait`. A light user meanwhile submits a small job in every probe interval."""
    core_count = sum(worker["thread_count"] for worker in json.loads(run_client(cluster, "workers"))["workers"])
    probes: list[Future[float | None]] = []
    samples: list[Future[Json]] = []
    start_time = time.time()
    deadline = start_time + timeout_seconds
    with ThreadPoolExecutor(4 * USER_COUNT) as executor:
        paths = sorted(directory.glob("jobs/*"))
        users = [executor.submit(submit_jobs, cluster, path, path.name, deadline) for path in paths]
        while wait(users, PROBE_INTERVAL_SECONDS).not_done:
            if len(probes) % PROBES_PER_SAMPLE == 0:
                samples.append(executor.submit(sample_cluster, cluster))
            probe_deadline = time.time() + timeout_seconds
            probes.append(executor.submit(submit_jobs, cluster, directory / "probe.json", LIGHT_USER, probe_deadline))
        end_time = time.time()
        statuses = list_jobs(cluster, "--all")
        jobs = list(executor.map(lambda status: describe_job(cluster, status), statuses))
    return {
        "start_time": start_time,
        "end_time": end_time,
        "core_count": core_count,
        "user_seconds": [None if user.exception() else user.result() for user in users],
        "probe_seconds": [None if probe.exception() else probe.result() for probe in probes],
        "jobs": jobs,
        "timeline": [sample.result() for sample in samples if not sample.exception()],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the night")
    parser.add_argument("output", type=Path, help="the record, for benchmarks.night.report")
    parser.add_argument("--cluster", type=Path, required=True, help="the administrator's cluster.json")
    parser.add_argument("--timeout", type=float, default=86400, help="seconds after which to record how far it got")
    arguments = parser.parse_args()
    arguments.output.write_text(json.dumps(record_night(arguments.cluster, arguments.directory, arguments.timeout)))


if __name__ == "__main__":
    main()
