"""Run the batch in monoprop, which this interpreter must have, and print its core-seconds as JSON.

monoprop has no scheduler, so it is credited with a perfect one: its batch time is the time in its C++ core times its
threads, summed over the runs and divided by the cores. Small jobs and sweeps of small points get one thread each.
"""

import argparse
import json
import os
import queue
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.night.jobs import is_hubbard_job, is_large_job, list_job_paths
from benchmarks.workloads import MAJORANA_ARGUMENTS

MAX_POINT_COUNT = 50


def split_job(path: Path) -> list[Json]:
    """Return jobs of one cutoff and at most MAX_POINT_COUNT parameter points."""
    job = json.loads(path.read_text())
    if isinstance(cutoffs := job["truncation"]["cutoff"], list):
        return [job | {"truncation": {"cutoff": cutoff}} for cutoff in reversed(cutoffs)]
    points = job.get("parameters", [{}])
    return [job | {"parameters": points[i : i + MAX_POINT_COUNT]} for i in range(0, len(points), MAX_POINT_COUNT)]


def measure_jobs(jobs: list[Json], thread_count: int) -> float:
    """Run `jobs` on disjoint sets of `thread_count` processors, and return their core-seconds."""
    processors = sorted(os.sched_getaffinity(0))
    free_sets: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for first in range(0, len(processors) - thread_count + 1, thread_count):
        free_sets.put(processors[first : first + thread_count])

    def measure_job(job: Json) -> float:
        processor_set = free_sets.get()
        command = ["taskset", "--cpu-list", ",".join(map(str, processor_set)), sys.executable]
        command += ["-m", "benchmarks.time_monoprop", "/dev/stdin", f"--threads={thread_count}"]
        command += MAJORANA_ARGUMENTS if is_hubbard_job(job["name"]) else ()
        try:
            process = subprocess.run(command, input=json.dumps(job), stdout=subprocess.PIPE, text=True, check=True)
        finally:
            free_sets.put(processor_set)
        return thread_count * float(json.loads(process.stdout)["seconds"])

    with ThreadPoolExecutor(free_sets.qsize()) as executor:
        return sum(executor.map(measure_job, jobs))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--threads", type=int, nargs="+", default=[4, 8], help="counts to try for the large jobs")
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"), help="one machine's")
    arguments = parser.parse_args()
    shard_index, shard_count = arguments.shard
    small_jobs: list[Json] = []
    large_jobs: list[Json] = []
    for path in list_job_paths(arguments.directory)[shard_index::shard_count]:
        is_parallel = is_large_job(path.stem) and "sweep" not in path.stem
        (large_jobs if is_parallel else small_jobs).extend(split_job(path))
    small_seconds = measure_jobs(small_jobs, 1)
    large_seconds = {count: measure_jobs(large_jobs, count) for count in arguments.threads}
    batch_seconds = (small_seconds + min(large_seconds.values())) / len(os.sched_getaffinity(0))
    figures = {"small_core_seconds": small_seconds, "large_core_seconds": large_seconds, "batch_seconds": batch_seconds}
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
