"""Time paulimesh and monoprop alternately, check the values and print a Markdown table.

The time of paulimesh is that of its whole process; the time of monoprop is that of its C++ core.
The exit code is 1 if a check fails.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.workloads import (
    HUBBARD_WORKLOADS,
    STANDARD_WORKLOADS,
    WIDE_WORKLOADS,
    WORKLOADS,
    build_job,
    list_check_failures,
)

REPOSITORY = Path(__file__).resolve().parents[1]
DEFAULT_BINARY = REPOSITORY / "build/bin/paulimesh"
WORKLOAD_GROUPS = {
    "standard": list(STANDARD_WORKLOADS),
    "wide": list(WIDE_WORKLOADS),
    "fermions": list(HUBBARD_WORKLOADS),
    "all": list(WORKLOADS),
}


@dataclass(frozen=True)
class Measurement:
    seconds: float
    term_count: int
    peak_memory_bytes: int
    values: list[float]


def run_paulimesh(binary: Path, job_path: Path, thread_count: int) -> tuple[Measurement, Json]:
    start = time.perf_counter()
    output = subprocess.check_output([binary, "run", job_path, "--json", "--quiet", f"--threads={thread_count}"])
    seconds = time.perf_counter() - start
    result = json.loads(output)
    term_count, byte_count = (result["statistics"][key] for key in ("peak_term_count", "peak_memory_bytes"))
    return Measurement(seconds, term_count, byte_count, result["points"][0]["values"][0]), result


def run_monoprop(job_path: Path, thread_count: int, peer_arguments: tuple[str, ...]) -> Measurement:
    command = [sys.executable, "-m", "benchmarks.time_monoprop", str(job_path), f"--threads={thread_count}"]
    # monoprop logs its thread placement to standard error, which would interrupt the table.
    process = subprocess.run([*command, *peer_arguments], cwd=REPOSITORY, capture_output=True, text=True)
    if process.returncode != 0:
        sys.exit(f"monoprop failed with exit code {process.returncode}:\n{process.stderr}")
    return Measurement(**json.loads(process.stdout))


def get_median_seconds(measurements: list[Measurement]) -> float:
    return statistics.median(measurement.seconds for measurement in measurements)


def format_seconds(measurements: list[Measurement]) -> str:
    seconds = [measurement.seconds for measurement in measurements]
    return f"{get_median_seconds(measurements):.3g} ({min(seconds):.3g}-{max(seconds):.3g})"


def format_size(measurements: list[Measurement]) -> list[str]:
    """Return the term count and the median bytes per term."""
    bytes_per_term = statistics.median(run.peak_memory_bytes / max(run.term_count, 1) for run in measurements)
    return [f"{measurements[0].term_count:,}", f"{bytes_per_term:.0f}"]


def format_speedup(own_runs: list[Measurement], other_runs: list[Measurement]) -> str:
    return f"{get_median_seconds(other_runs) / get_median_seconds(own_runs):.1f}x"


def measure_workload(name: str, arguments: argparse.Namespace, directory: Path) -> tuple[list[str], list[str]]:
    """Return the cells of the workload's table row, and its failed checks."""
    workload = WORKLOADS[name]
    job_path, peer_job_path = directory / "job.json", directory / "peer_job.json"
    job_path.write_text(json.dumps(build_job(name)))
    peer_job_path.write_text(json.dumps(build_job(name, is_for_peer=True)))

    own_runs, baseline_runs, results = [], [], []
    peer_runs: dict[int, list[Measurement]] = defaultdict(list)
    for _ in range(arguments.repeats):
        measurement, result = run_paulimesh(arguments.binary, job_path, arguments.threads)
        own_runs.append(measurement)
        results.append(result)
        if arguments.baseline:
            baseline_runs.append(run_paulimesh(arguments.baseline, job_path, arguments.threads)[0])
        if workload.peer_arguments is not None and not arguments.no_peer:
            for thread_count in arguments.peer_threads or [arguments.threads]:
                peer_runs[thread_count].append(run_monoprop(peer_job_path, thread_count, workload.peer_arguments))

    failures = list_check_failures(name, results[0])
    if any(result["points"] != results[0]["points"] for result in results):
        failures.append(f"{name}: points differ between runs")
    is_checked = bool(workload.check_values)
    cells = [f"`{name}`", *format_size(own_runs), format_seconds(own_runs)]
    if peer_runs:
        thread_count, best_runs = min(peer_runs.items(), key=lambda item: get_median_seconds(item[1]))
        cells += [*format_size(best_runs), format_seconds(best_runs), str(thread_count)]
        cells.append(format_speedup(own_runs, best_runs))
        if (tolerance := workload.peer_tolerance) is not None:
            is_checked = True
            value, peer_value = own_runs[0].values[-1], best_runs[0].values[-1]
            if not abs(value - peer_value) <= tolerance:
                failures.append(f"{name}: value {value} is not within {tolerance} of monoprop's {peer_value}")
    elif not arguments.no_peer:
        cells += [""] * 5
    if baseline_runs:
        cells += [format_seconds(baseline_runs), format_speedup(own_runs, baseline_runs)]
    return [*cells, "FAILED" if failures else "passed" if is_checked else "none"], failures


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    names = [*WORKLOAD_GROUPS, *WORKLOADS]
    parser.add_argument("names", nargs="*", default="all", choices=names, metavar="NAME", help=" ".join(names))
    parser.add_argument("--repeats", type=int, default=3, help="runs of each program; default: 3")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)), help="default: all processors")
    parser.add_argument("--peer-threads", type=int, action="append", help="repeatable; monoprop's best one is reported")
    parser.add_argument("--no-peer", action="store_true", help="do not run monoprop")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--baseline", type=Path, help="an earlier paulimesh binary to compare with")
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error(f"--repeats must be at least 1, got {arguments.repeats}")
    selected_names = [arguments.names] if isinstance(arguments.names, str) else arguments.names
    arguments.names = [member for name in selected_names for member in WORKLOAD_GROUPS.get(name, [name])]
    return arguments


def print_row(cells: list[str]) -> None:
    print("| " + " | ".join(cells) + " |", flush=True)


def main() -> None:
    arguments = parse_arguments()
    header = ["workload", "terms", "bytes per term", "seconds"]
    if not arguments.no_peer:
        header += [f"monoprop {column}" for column in (*header[1:], "threads")] + ["speed-up"]
    if arguments.baseline:
        header += ["baseline seconds", "gain"]
    header.append("checks")
    print(f"Median and range of {arguments.repeats} runs, {arguments.threads} threads.\n")
    print_row(header)
    print_row(["---"] * len(header))
    all_failures = []
    with tempfile.TemporaryDirectory() as directory:
        for name in arguments.names:
            cells, failures = measure_workload(name, arguments, Path(directory))
            print_row(cells)
            all_failures += failures
    if all_failures:
        sys.exit("\n".join(all_failures))


if __name__ == "__main__":
    main()
