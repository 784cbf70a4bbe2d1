"""Run a job on very many workers of this machine, kill one after the first checkpoint, and print what each used."""

import argparse
import json
import os
import signal
import statistics
import time
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.control_plane import read_usage
from benchmarks.job_monitor import compute_expected_points, run_client, wait_for_result, wait_for_status
from benchmarks.local_cluster import run_local_cluster
from benchmarks.standard_jobs import build_hubbard


def measure_process(pid: int) -> dict[str, float]:
    fields = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return {
        "descriptors": len(list(Path(f"/proc/{pid}/fd").iterdir())),
        "threads": int(fields["Threads"]),
        "peak_resident_mib": round(int(fields["VmHWM"].split()[0]) / 1024, 1),
    }


def summarize_processes(pids: list[int]) -> Json:
    """Return the median and the maximum of each figure."""
    samples = [measure_process(pid) for pid in pids]
    columns = {name: [sample[name] for sample in samples] for name in samples[0]}
    return {name: [statistics.median(values), max(values)] for name, values in columns.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/bin/paulimesh")
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--partitions", type=int, default=4096)
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument("--cutoff", type=float, default=1e-7)
    arguments = parser.parse_args()
    job = build_hubbard(arguments.steps) | {"truncation": {"cutoff": arguments.cutoff}}
    expected_points = compute_expected_points(arguments.binary, job)
    layer_count = 5 * arguments.steps
    job["checkpoint"] = {"interval_layers": layer_count // 2}
    job["resources"] = {"workers": arguments.workers, "partitions": arguments.partitions}
    with run_local_cluster(
        arguments.binary, f"--workers={arguments.workers}", "--threads=1", "--memory=100MiB"
    ) as cluster:
        workers = list(cluster.read_pids("worker").values())
        coordinators = list(cluster.read_pids("coordinator").values())
        start_processor_seconds = sum(read_usage(pid)[0] for pid in coordinators)
        start_time = time.monotonic()
        job_id = run_client(cluster, "submit", "-", job=job)["id"]
        status = wait_for_status(cluster, job_id, lambda status: bool(status["saved_layer"]))
        figures = {"workers": summarize_processes(workers), "coordinators": summarize_processes(coordinators)}
        os.kill(workers[len(workers) // 2], signal.SIGKILL)
        kill_time = time.monotonic()
        result = wait_for_result(cluster, job_id)
        end_time = time.monotonic()
        processor_seconds = sum(read_usage(pid)[0] for pid in coordinators) - start_processor_seconds
    run = {
        "member_count": len(status["workers"]),
        "saved_layer": status["saved_layer"],
        "seconds": round(end_time - start_time, 1),
        "seconds_after_kill": round(end_time - kill_time, 1),
        "coordinator_cores": round(processor_seconds / (end_time - start_time), 3),
    } | {name: result["statistics"][name] for name in ("recovery_count", "peak_term_count")}
    print(json.dumps(run | figures))
    if result["points"] != expected_points or not run["recovery_count"]:
        raise SystemExit("the job did not recover with the points of a single process")


if __name__ == "__main__":
    main()
