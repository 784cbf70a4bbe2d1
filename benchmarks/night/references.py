"""Run each job with `paulimesh run` on one thread, and store its points and processor time in DIRECTORY/references.

A job that is too large for that runs at a coarser cutoff. Its reference then gives only the time for each branch.
"""

import argparse
import json
import math
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.night.families import FAMILIES
from benchmarks.night.jobs import get_family_name, list_job_paths

BINARY = os.environ.get("PAULIMESH_BINARY", "build/bin/paulimesh")


def coarsen_job(job: Json, max_term_count: float) -> Json:
    """Return `job` with its cutoffs scaled so that its operator has at most about `max_term_count` terms."""
    cutoff = job["truncation"]["cutoff"]
    cutoffs = cutoff if isinstance(cutoff, list) else [cutoff]
    factor = FAMILIES[get_family_name(job["name"])].compute_cutoff(max_term_count) / min(cutoffs)
    if factor <= 1:
        return job
    return job | {
        "truncation": {"cutoff": [factor * item for item in cutoffs] if cutoffs is cutoff else factor * cutoff}
    }


def write_reference(job_path: Path, output_directory: Path, max_term_count: float) -> None:
    job = json.loads(job_path.read_text())
    reference_job = job if math.isinf(max_term_count) or job["name"] == "probe" else coarsen_job(job, max_term_count)
    command = [BINARY, "run", "-", "--threads", "1", "--quiet"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdin
        assert process.stdout
        with process.stdin:
            process.stdin.write(json.dumps(reference_job).encode())
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(f"{command} ended with wait status {status} for {job_path}")
    reference = {
        "core_seconds": usage.ru_utime + usage.ru_stime,
        "is_coarsened": reference_job is not job,
        "result": json.loads(output),
    }
    (output_directory / job_path.name).write_text(json.dumps(reference))


def read_references(directory: Path) -> dict[str, Json]:
    return {path.stem: json.loads(path.read_text()) for path in directory.glob("*.json")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)), help="concurrent jobs")
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"), help="one machine's")
    parser.add_argument("--max-terms", type=float, default=math.inf, help="larger jobs are coarsened; default: none")
    arguments = parser.parse_args()
    output_directory = arguments.directory / "references"
    output_directory.mkdir(exist_ok=True)
    shard_index, shard_count = arguments.shard
    paths = [*list_job_paths(arguments.directory), arguments.directory / "probe.json"][shard_index::shard_count]
    with ThreadPoolExecutor(arguments.processes) as executor:
        list(executor.map(lambda path: write_reference(path, output_directory, arguments.max_terms), paths))


if __name__ == "__main__":
    main()
