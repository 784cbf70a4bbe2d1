"""Submit the batch to a cluster at once, check every result, and print the figures as JSON."""

import argparse
import json
import math
import subprocess
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

from benchmarks.circuits import Json
from benchmarks.night.jobs import USER_COUNT, is_large_job
from benchmarks.night.references import BINARY, read_references

SAMPLE_INTERVAL_SECONDS = 0.25
LIGHT_USER = "light"


def run_client(cluster: Path, *arguments: object) -> str:
    command = [BINARY, *map(str, arguments), "--cluster", str(cluster), "--timeout", "120"]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def submit_jobs(cluster: Path, path: Path, user: str) -> Json:
    """Return the results of the jobs in `path`, with the client's start and end time."""
    start_time = time.monotonic()
    output = run_client(cluster, "submit", path, "--user", user, "--wait", "--quiet")
    return {"start": start_time, "end": time.monotonic(), "output": output}


def sample_cluster(cluster: Path, start_time: float) -> Json:
    sample_time = time.monotonic() - start_time
    workers = json.loads(run_client(cluster, "workers"))["workers"]
    return {"seconds": sample_time} | {
        key: [worker[key] for worker in workers] for key in ("used_thread_count", "attempt_count", "memory_used_bytes")
    }


def check_results(submissions: list[Json], references: dict[str, Json]) -> list[Json]:
    """Return the results. Raise an error if the points of one differ from its reference."""
    results = [json.loads(line) for submission in submissions for line in submission["output"].splitlines()]
    for result in results:
        expected_points = references[result["name"]]["result"]["points"]
        if json.dumps(result["points"], sort_keys=True) != json.dumps(expected_points, sort_keys=True):
            raise RuntimeError(f"the points of job {result['name']} differ from those of `paulimesh run`")
    return results


def summarize_seconds(values: list[float]) -> Json:
    ordered = sorted(values)
    quantiles = {"median": 0.5, "p99": 0.99, "max": 1}
    return {name: round(ordered[math.ceil(level * len(ordered)) - 1], 2) for name, level in quantiles.items()}


def measure_batch(cluster: Path, directory: Path, has_probes: bool = True) -> Json:
    """Each user runs one `submit --wait`. A light user meanwhile submits a small job in every sample interval."""
    references = read_references(directory)
    core_count = sum(worker["thread_count"] for worker in json.loads(run_client(cluster, "workers"))["workers"])
    probes: list[Future[Json]] = []
    samples: list[Future[Json]] = []
    start_time = time.monotonic()
    with ThreadPoolExecutor(4 * USER_COUNT) as executor:
        users = [executor.submit(submit_jobs, cluster, path, path.name) for path in sorted(directory.glob("jobs/*"))]
        while wait(users, SAMPLE_INTERVAL_SECONDS).not_done:
            samples.append(executor.submit(sample_cluster, cluster, start_time))
            if has_probes:
                probes.append(executor.submit(submit_jobs, cluster, directory / "probe.json", LIGHT_USER))
    batch_seconds = max(user.result()["end"] for user in users) - start_time
    results = check_results([user.result() for user in users], references)
    job_seconds = {name: reference["core_seconds"] for name, reference in references.items() if name != "probe"}
    if sorted(result["name"] for result in results) != sorted(job_seconds):
        raise RuntimeError(f"got {len(results)} results, expected one for each of {len(job_seconds)} jobs")

    statuses = {status["id"]: status for status in json.loads(run_client(cluster, "jobs", "--all"))["jobs"]}
    timeline = [sample.result() for sample in samples]
    lower_bound = sum(job_seconds.values()) / core_count
    large_seconds = sum(seconds for name, seconds in job_seconds.items() if is_large_job(name))
    figures: dict[str, Any] = {
        "batch_seconds": round(batch_seconds, 2),
        "lower_bound_seconds": round(lower_bound, 2),
        "ratio": round(batch_seconds / lower_bound, 3),
        "core_count": core_count,
        "largest_job_core_seconds": round(max(job_seconds.values()), 1),
        "user_seconds": summarize_seconds([user.result()["end"] - start_time for user in users]),
        "large_work_fraction": round(large_seconds / sum(job_seconds.values()), 2),
        "identical_result_count": len(results),
        "recovery_count": sum(result["statistics"]["recovery_count"] for result in results),
        "peak_seconds": round(max(timeline, key=lambda sample: sum(sample["memory_used_bytes"]))["seconds"], 1),
    }
    if probes:
        probe_results = check_results([probe.result() for probe in probes], references)
        probe_statuses = [statuses[result["id"]] for result in probe_results]
        figures["light_user"] = {
            "job_count": len(probes),
            "start_seconds": summarize_seconds([job["started_at"] - job["submitted_at"] for job in probe_statuses]),
            "result_seconds": summarize_seconds([probe.result()["end"] - probe.result()["start"] for probe in probes]),
        }
    details = [statuses[result["id"]] | {"statistics": result["statistics"]} for result in results]
    (directory / "details.json").write_text(json.dumps({"figures": figures, "timeline": timeline, "jobs": details}))
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the batch with its references; receives details.json")
    parser.add_argument("--cluster", type=Path, required=True, help="the administrator's cluster.json")
    parser.add_argument("--no-light-user", action="store_true", help="submit the batch only")
    arguments = parser.parse_args()
    print(json.dumps(measure_batch(arguments.cluster, arguments.directory, not arguments.no_light_user)))


if __name__ == "__main__":
    main()
