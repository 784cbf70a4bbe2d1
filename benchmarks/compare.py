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
from collections import defaultdict
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.feature_jobs import SMALL_CUTOFFS
from benchmarks.measurement import (
    DEFAULT_BINARY,
    REPOSITORY,
    Measurement,
    format_seconds,
    get_median_seconds,
    print_row,
    run_paulimesh,
)
from benchmarks.workloads import (
    FAMILY_WORKLOADS,
    HUBBARD_WORKLOADS,
    STANDARD_WORKLOADS,
    WIDE_WORKLOADS,
    WORKLOADS,
    build_job,
    compute_max_difference,
    list_baseline_failures,
    list_check_failures,
)

SMALL_CUTOFF_FACTOR = 100
ROUNDING_TOLERANCE = 1e-11
WORKLOAD_GROUPS = {
    "standard": list(STANDARD_WORKLOADS),
    "wide": list(WIDE_WORKLOADS),
    "fermions": list(HUBBARD_WORKLOADS),
    "all": [*STANDARD_WORKLOADS, *WIDE_WORKLOADS, *HUBBARD_WORKLOADS],
    "families": list(FAMILY_WORKLOADS),
}


def run_monoprop(job_path: Path, thread_count: int, peer_arguments: tuple[str, ...]) -> Measurement:
    command = [sys.executable, "-m", "benchmarks.time_monoprop", str(job_path), f"--threads={thread_count}"]
    # monoprop logs its thread placement to standard error, which would interrupt the table.
    process = subprocess.run([*command, *peer_arguments], cwd=REPOSITORY, capture_output=True, text=True)
    if process.returncode != 0:
        sys.exit(f"monoprop failed with exit code {process.returncode}:\n{process.stderr}")
    return Measurement(**json.loads(process.stdout))


def format_size(measurements: list[Measurement]) -> list[str]:
    """Return the term count and the median bytes per term."""
    bytes_per_term = statistics.median(run.peak_memory_bytes / max(run.term_count, 1) for run in measurements)
    return [f"{measurements[0].term_count:,}", f"{bytes_per_term:.1f}"]


def format_storage(results: list[Json]) -> list[str]:
    """Return the order of the symmetry group and the median bytes per stored term."""
    counts = [result["statistics"] for result in results]
    byte_count = statistics.median(run["peak_memory_bytes"] / max(run["peak_stored_term_count"], 1) for run in counts)
    return [str(counts[0]["symmetry_group_order"]), f"{byte_count:.0f}"]


def format_speedup(own_runs: list[Measurement], other_runs: list[Measurement]) -> str:
    return f"{get_median_seconds(other_runs) / get_median_seconds(own_runs):.3g}x"


def measure_workload(name: str, arguments: argparse.Namespace, directory: Path) -> tuple[list[str], list[str]]:
    """Return the cells of the workload's table row, and its failed checks."""
    workload = WORKLOADS[name]
    cutoff = SMALL_CUTOFFS.get(name, SMALL_CUTOFF_FACTOR * workload.cutoff) if arguments.small else None
    job = build_job(name, cutoff)
    job_path, baseline_job_path, peer_job_path = (directory / f"{stem}.json" for stem in ("job", "baseline", "peer"))
    job_path.write_text(json.dumps(job | arguments.override))
    baseline_job_path.write_text(json.dumps(job))
    peer_job_path.write_text(json.dumps(build_job(name, cutoff, is_for_peer=True)))

    own_runs, baseline_runs, results = [], [], []
    peer_runs: dict[int, list[Measurement]] = defaultdict(list)
    for _ in range(arguments.repeats):
        measurement, result = run_paulimesh(arguments.binary, job_path, arguments.threads)
        own_runs.append(measurement)
        results.append(result)
        if arguments.baseline:
            measurement, baseline_result = run_paulimesh(arguments.baseline, baseline_job_path, arguments.threads)
            baseline_runs.append(measurement)
        if workload.peer_arguments is not None and not arguments.no_peer:
            for thread_count in arguments.peer_threads or [arguments.threads]:
                peer_runs[thread_count].append(run_monoprop(peer_job_path, thread_count, workload.peer_arguments))

    failures = [] if arguments.small else list_check_failures(name, results[0])
    if any(result["points"] != results[0]["points"] for result in results):
        failures.append(f"{name}: points differ between runs")
    is_checked = bool(workload.check_values) and not arguments.small
    cells = [f"`{name}`", *format_size(own_runs), *format_storage(results), format_seconds(own_runs)]
    if peer_runs:
        thread_count, best_runs = min(peer_runs.items(), key=lambda item: get_median_seconds(item[1]))
        cells += [*format_size(best_runs), format_seconds(best_runs), str(thread_count)]
        cells.append(format_speedup(own_runs, best_runs))
        if (tolerance := workload.peer_tolerance) is not None and not arguments.small:
            is_checked = True
            value, peer_value = own_runs[0].values[-1], best_runs[0].values[-1]
            if not abs(value - peer_value) <= tolerance:
                failures.append(f"{name}: value {value} is not within {tolerance} of monoprop's {peer_value}")
    elif not arguments.no_peer:
        cells += [""] * 5
    if baseline_runs:
        cells += [*format_size(baseline_runs), format_seconds(baseline_runs), format_speedup(own_runs, baseline_runs)]
        # Two binaries may differ by their truncation noise, which doubling the baseline's cutoff measures.
        baseline_job_path.write_text(json.dumps(build_job(name, 2 * job["truncation"]["cutoff"])))
        _, coarse_result = run_paulimesh(arguments.baseline, baseline_job_path, arguments.threads)
        noise = max(compute_max_difference(coarse_result, baseline_result), ROUNDING_TOLERANCE)
        cells.append(f"{compute_max_difference(results[0], baseline_result) / noise:.2f}")
        failures += list_baseline_failures(name, results[0], baseline_result, noise)
        is_checked = True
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
    parser.add_argument("--override", type=json.loads, default={}, help="JSON object of job fields, for --binary only")
    parser.add_argument(
        "--small", action="store_true", help="use cutoffs for about 1e4 terms, without the check values"
    )
    arguments = parser.parse_args()
    if arguments.repeats < 1:
        parser.error(f"--repeats must be at least 1, got {arguments.repeats}")
    selected_names = [arguments.names] if isinstance(arguments.names, str) else arguments.names
    arguments.names = [member for name in selected_names for member in WORKLOAD_GROUPS.get(name, [name])]
    return arguments


def main() -> None:
    arguments = parse_arguments()
    header = ["workload", "terms", "bytes per term", "group order", "bytes per stored term", "seconds"]
    columns = ("terms", "bytes per term", "seconds")
    if not arguments.no_peer:
        header += [f"monoprop {column}" for column in (*columns, "threads")] + ["speed-up"]
    if arguments.baseline:
        header += [f"baseline {column}" for column in columns] + ["gain", "difference / noise"]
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
