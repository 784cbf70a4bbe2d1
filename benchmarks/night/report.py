"""Check the results in a record of benchmarks.night.measure, and print its figures as JSON."""

import argparse
import bisect
import json
import math
from collections import Counter
from datetime import datetime
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.night.jobs import is_large_job
from benchmarks.night.measure import hash_points
from benchmarks.night.references import read_references

OMITTED_EVENT_FIELDS = {"time", "event", "level", "job", "epoch"}
TIMELINE_ROW_COUNT = 20


def read_json_lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines() if line.startswith("{") and line.endswith("}")]


def summarize_values(values: list[float | None]) -> Json:
    """Return the quantiles. None stands for a wait that did not end, and is the largest value."""
    ordered = sorted(math.inf if value is None else round(value, 2) for value in values)
    levels = {"min": 0, "median": 0.5, "p99": 0.99, "max": 1} if ordered else {}
    quantiles = {name: ordered[max(math.ceil(level * len(ordered)) - 1, 0)] for name, level in levels.items()}
    return {name: None if math.isinf(value) else value for name, value in quantiles.items()}


def count_identical_results(jobs: list[Json], expected_hashes: dict[str, str]) -> int:
    """Raise an error if the points of a finished job differ from the expected ones."""
    compared_jobs = [job for job in jobs if "points_hash" in job and job["name"] in expected_hashes]
    if names := [job["name"] for job in compared_jobs if job["points_hash"] != expected_hashes[job["name"]]]:
        raise RuntimeError(f"the points of these jobs differ from the expected ones: {names}")
    return len(compared_jobs)


def summarize_references(record: Json, references: dict[str, Json]) -> Json:
    jobs = [job for job in record["jobs"] if "statistics" in job]
    core_seconds = 0.0
    for job in jobs:
        reference = references[job["name"]]
        branch_ratio = job["statistics"]["branch_count"] / max(reference["result"]["statistics"]["branch_count"], 1)
        core_seconds += reference["core_seconds"] * (branch_ratio if reference["is_coarsened"] else 1)
    hashes = {name: hash_points(item["result"]) for name, item in references.items() if not item["is_coarsened"]}
    bound_seconds = core_seconds / record["core_count"]
    return {
        "single_machine_core_seconds": round(core_seconds),
        "seconds_over_bound": round((record["end_time"] - record["start_time"]) / bound_seconds, 2),
        "identical_to_run_count": count_identical_results(jobs, hashes),
    }


def summarize_load(record: Json, paths: list[Path]) -> Json:
    used_seconds = {"workers": 0.0, "machine": 0.0}
    for samples in map(read_json_lines, paths):
        times = [sample["time"] for sample in samples]
        first, last = (samples[max(bisect.bisect(times, record[key]) - 1, 0)] for key in ("start_time", "end_time"))
        for field in used_seconds:
            used_seconds[field] += last[field] - first[field]
    core_seconds = record["core_count"] * (record["end_time"] - record["start_time"])
    return {f"{field}_busy_fraction": round(seconds / core_seconds, 2) for field, seconds in used_seconds.items()}


def summarize_memory(paths: list[Path]) -> Json:
    """Return the extremes over all machines and samples."""
    samples = [sample for path in paths for sample in read_json_lines(path)]
    extremes = {"available_bytes": min, "free_bytes": min, "worker_resident_bytes": max, "oom_kill_count": max}
    return {f"{select.__name__}_{field}": select(item[field] for item in samples) for field, select in extremes.items()}


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def read_night_events(record: Json, paths: list[Path]) -> list[Json]:
    job_ids = {job["id"] for job in record["jobs"]}
    events = (event for path in paths for event in read_json_lines(path))
    return [
        event
        for event in events
        if (event.get("job") in job_ids or event.get("event") == "worker_evicted")
        and record["start_time"] <= parse_time(event["time"]) <= record["end_time"] + 1
    ]


def summarize_events(events: list[Json]) -> Json:
    resize_counts = Counter((event["job"], event["run"]) for event in events if event["event"] == "attempt_resized")
    event_counts = Counter(event["event"] for event in events)
    return {
        "resize_count": resize_counts.total(),
        "max_resize_count_of_a_run": max(resize_counts.values(), default=0),
        "suspension_count": event_counts["attempt_suspended"],
        "discarded_attempt_count": event_counts["attempt_discarded"],
        "out_of_memory_count": event_counts["capacity_exceeded"],
        "evicted_workers": [event for event in events if event["event"] == "worker_evicted"],
    }


def format_decision(record: Json, event: Json) -> str:
    figures = " ".join(f"{key}={value}" for key, value in event.items() if key not in OMITTED_EVENT_FIELDS)
    return f"    {parse_time(event['time']) - record['start_time']:6.1f} s  {event['event']} {figures}"


def format_tail(record: Json, events: list[Json], job_count: int) -> str:
    """Return the cluster's load over time, and the scheduler's decisions about the `job_count` jobs that ended last."""
    lines = []
    for sample in record["timeline"][:: max(len(record["timeline"]) // TIMELINE_ROW_COUNT, 1)]:
        finished_count = sum((job["finished_at"] or math.inf) <= sample["time"] for job in record["jobs"])
        lines.append(
            f"{sample['time'] - record['start_time']:6.1f} s  {finished_count} jobs finished, "
            f"{sum(sample['attempt_count'])} members running, {sample['attempt_count'].count(0)} workers idle"
        )
    for job in sorted(record["jobs"], key=lambda job: -(job["finished_at"] or math.inf))[:job_count]:
        seconds = (job["finished_at"] or record["end_time"]) - record["start_time"]
        lines.append(f"{job['name']}: {job['state']} after {seconds:.1f} s, layer {job['layer']}/{job['layer_count']}")
        lines += [format_decision(record, event) for event in events if event.get("job") == job["id"]]
    return "\n".join(lines)


def list_estimate_ratios(record: Json) -> list[float | None]:
    """Return the estimated over the true duration of each finished large job, after a tenth of the latter."""
    ratios: list[float | None] = []
    for job in record["jobs"]:
        if not is_large_job(job["name"]) or job["state"] != "succeeded":
            continue
        seconds = job["finished_at"] - job["started_at"]
        samples = (sample for sample in record["timeline"] if sample["time"] >= job["started_at"] + seconds / 10)
        status = next((item for sample in samples for item in sample["jobs"] if item["name"] == job["name"]), None)
        end_time = status and status["estimated_end_at"]
        ratios.append((end_time - job["started_at"]) / seconds if end_time else None)
    return ratios


def summarize_record(record: Json) -> Json:
    statistics = [job["statistics"] for job in record["jobs"] if "statistics" in job]
    return {
        "seconds": round(record["end_time"] - record["start_time"], 1),
        "core_count": record["core_count"],
        "job_states": Counter(job["state"] for job in record["jobs"]),
        "peak_term_count": max((item["peak_term_count"] for item in statistics), default=0),
        "branch_count": sum(item["branch_count"] for item in statistics),
        "recovery_count": sum(job["recovery_count"] for job in record["jobs"]),
        "user_seconds": summarize_values(record["user_seconds"]),
        "light_user_seconds": summarize_values(record["probe_seconds"]),
        "estimated_over_true_duration": summarize_values(list_estimate_ratios(record)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--references", type=Path, help="the directory that benchmarks.night.references wrote")
    parser.add_argument("--same-as", type=Path, help="the record of another run, whose points must be identical")
    parser.add_argument(
        "--load", type=Path, nargs="+", help="the output of benchmarks.night.record_load on each machine"
    )
    parser.add_argument("--logs", type=Path, nargs="+", help="the coordinators' logs")
    parser.add_argument("--tail", type=int, metavar="COUNT", help="also describe the COUNT jobs that ended last")
    arguments = parser.parse_args()
    record = json.loads(arguments.record.read_text())
    figures = summarize_record(record)
    if arguments.references:
        figures |= summarize_references(record, read_references(arguments.references))
    if arguments.same_as:
        other_jobs = json.loads(arguments.same_as.read_text())["jobs"]
        hashes = {job["name"]: job["points_hash"] for job in other_jobs if "points_hash" in job}
        figures["identical_to_other_count"] = count_identical_results(record["jobs"], hashes)
    if arguments.load:
        figures |= summarize_load(record, arguments.load) | summarize_memory(arguments.load)
    events = read_night_events(record, arguments.logs or [])
    if arguments.logs:
        figures |= summarize_events(events)
    print(json.dumps(figures))
    if arguments.tail:
        print(format_tail(record, events, arguments.tail))


if __name__ == "__main__":
    main()
