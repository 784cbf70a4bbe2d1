"""Time one job under `run` and on a new local cluster with the same number of threads, alternately for each binary.

Prints the seconds, the processor seconds and a hash of `points`. `--phases` adds the table of `summarize_phases`.
"""

import argparse
import json
import os
import resource
import statistics
import subprocess
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.cluster.run_job import hash_points
from benchmarks.cluster.summarize_phases import format_table, summarize_phases
from benchmarks.cluster.summarize_run import read_events
from benchmarks.local_cluster import run_local_cluster
from benchmarks.workloads import WORKLOADS, build_job


@dataclass(frozen=True)
class Timing:
    seconds: float
    processor_seconds: float
    result: Json
    phase_table: str = ""


def run_job(command: list[str], job: Json) -> tuple[float, Json]:
    start_time = time.perf_counter()
    output = subprocess.check_output(command, input=json.dumps(job), text=True, stderr=subprocess.DEVNULL)
    return time.perf_counter() - start_time, json.loads(output)


def read_child_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def read_process_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def time_local_run(binary: str, job: Json, thread_count: int) -> Timing:
    earlier_seconds = read_child_seconds()
    seconds, result = run_job([binary, "run", "-", f"--threads={thread_count}"], job)
    return Timing(seconds, read_child_seconds() - earlier_seconds, result)


def time_cluster_run(binary: str, job: Json, worker_count: int, thread_count: int, memory: str) -> Timing:
    options = (f"--workers={worker_count}", f"--threads={thread_count}", f"--memory={memory}")
    with run_local_cluster(binary, *options) as cluster:
        pids = cluster.read_pids("worker").values()
        earlier_seconds = sum(map(read_process_seconds, pids))
        command = [binary, "submit", "-", "--wait", f"--cluster={cluster.config_path}"]
        seconds, result = run_job(command, job | {"resources": {"workers": worker_count}})
        processor_seconds = sum(map(read_process_seconds, pids)) - earlier_seconds
        summaries = summarize_phases(read_events(sorted(cluster.directory.rglob("worker*.log")), result["id"]))
    return Timing(seconds, processor_seconds, result, format_table(summaries) if summaries else "")


def format_range(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--workload", choices=WORKLOADS, default="hubbard")
    parser.add_argument("--cutoff", type=float, help="replaces the workload's cutoff")
    parser.add_argument("--rule", help="sets truncation.rule")
    parser.add_argument("--job", type=Path, help="a job file, which replaces the workload")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--threads", type=int, default=4, help="of each worker")
    parser.add_argument("--memory", default="8GiB", help="of each worker")
    parser.add_argument("--modes", nargs="+", choices=("run", "workers"), default=["run", "workers"])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--phases", action="store_true")
    arguments = parser.parse_args()
    job = json.loads(arguments.job.read_text()) if arguments.job else build_job(arguments.workload, arguments.cutoff)
    if arguments.rule:
        job["truncation"]["rule"] = arguments.rule
    timings: dict[tuple[str, str], list[Timing]] = defaultdict(list)
    for _ in range(arguments.repeats):
        for mode in arguments.modes:
            for binary in arguments.binaries:
                timings[binary, mode].append(
                    time_local_run(binary, job, arguments.workers * arguments.threads)
                    if mode == "run"
                    else time_cluster_run(binary, job, arguments.workers, arguments.threads, arguments.memory)
                )
    for (binary, mode), runs in timings.items():
        if arguments.phases and runs[-1].phase_table:
            print(f"{binary}, last run on {mode}:\n\n{runs[-1].phase_table}\n")
    print("| Binary | Mode | Seconds | Processor seconds | Peak terms | Peak MB | Points |\n" + "|---" * 7 + "|")
    for (binary, mode), runs in timings.items():
        run_statistics = runs[-1].result["statistics"]
        columns = [
            format_range([run.seconds for run in runs]),
            format_range([run.processor_seconds for run in runs]),
            f"{run_statistics['peak_term_count']:.3g}",
            f"{run_statistics['peak_memory_bytes'] / 1e6:.0f}",
            " ".join(sorted({hash_points(run.result) for run in runs})),
        ]
        print(f"| {binary} | {mode} | {' | '.join(columns)} |")


if __name__ == "__main__":
    main()
