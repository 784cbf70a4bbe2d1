"""Join a record of run_job.py with the workers' logs, and print one line for runs.jsonl."""

import argparse
import json
import statistics
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

from benchmarks.circuits import Json


def read_events(paths: Iterable[Path], job_id: str) -> list[Json]:
    lines = (line for path in paths for line in path.read_text().splitlines() if job_id in line)
    return sorted((json.loads(line) for line in lines), key=lambda event: event["time"])


def sum_resident_bytes(paths: Iterable[Path], start_time: float, end_time: float) -> int:
    """Return the peak of the summed samples; each file has a line "UNIX_TIME BYTES" for each second."""
    totals: Counter[int] = Counter()
    for path in paths:
        rows = (line.split() for line in path.read_text().splitlines())
        totals.update({int(float(row[0])): int(row[1]) for row in rows if start_time <= float(row[0]) <= end_time})
    return max(totals.values(), default=0)


def summarize_run(record: Json, events: list[Json]) -> Json:
    steps = [event for event in events if event["event"] == "step_finished"]
    save_seconds: dict[int, float] = {}
    for event in events:
        if event["event"] == "checkpoint_exported":
            save_seconds[event["layer"]] = max(event["seconds"], save_seconds.get(event["layer"], 0))
    return {field: record[field] for field in ("cutoff", "wall_seconds", "points_hash", "statistics")} | {
        "worker_count": max(entry["worker_count"] for entry in record["history"]),
        "final_worker_count": len(steps[-1]["term_counts"]),
        "step_seconds": sum(step["seconds"] for step in steps),
        "move_seconds": sum(step.get("move_seconds", 0) for step in steps),
        "median_busy_seconds": sum(statistics.median(step["busy_seconds"]) for step in steps),
        "max_busy_seconds": sum(max(step["busy_seconds"]) for step in steps),
        "checkpoint_count": len(save_seconds),
        "checkpoint_seconds": sum(save_seconds.values()),
        "history": [[entry["seconds"], entry["term_count"]] for entry in record["history"]],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="its stem becomes the name of the run")
    parser.add_argument("--commit", required=True)
    parser.add_argument("--cores", type=int, required=True, help="cores of one machine")
    parser.add_argument("--logs", type=Path, nargs="+", required=True)
    parser.add_argument("--memory-samples", type=Path, nargs="*", default=[])
    arguments = parser.parse_args()
    record = json.loads(arguments.record.read_text())
    summary = {"name": arguments.record.stem, "commit": arguments.commit, "core_count": arguments.cores}
    if arguments.memory_samples:
        end_time = record["start_time"] + record["wall_seconds"]
        summary["resident_bytes"] = sum_resident_bytes(arguments.memory_samples, record["start_time"], end_time)
    summary |= summarize_run(record, read_events(arguments.logs, record["id"]))
    print(json.dumps(json.loads(json.dumps(summary), parse_float=lambda text: float(f"{float(text):.4g}"))))


if __name__ == "__main__":
    main()
