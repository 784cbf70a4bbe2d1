"""Run each job with `paulimesh run` on one thread, and store its points and processor time in DIRECTORY/references."""

import argparse
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.night.jobs import list_job_paths

BINARY = os.environ.get("PAULIMESH_BINARY", "build/bin/paulimesh")


def write_reference(job_path: Path, output_directory: Path) -> None:
    command = [BINARY, "run", str(job_path), "--threads", "1", "--quiet"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        output = process.stdout.read()
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(f"{command} ended with wait status {status}")
    reference = {"core_seconds": usage.ru_utime + usage.ru_stime, "result": json.loads(output)}
    (output_directory / job_path.name).write_text(json.dumps(reference))


def read_references(directory: Path) -> dict[str, Json]:
    paths = [*list_job_paths(directory), directory / "probe.json"]
    return {path.stem: json.loads((directory / "references" / path.name).read_text()) for path in paths}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)), help="concurrent jobs")
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"), help="one machine's")
    arguments = parser.parse_args()
    output_directory = arguments.directory / "references"
    output_directory.mkdir(exist_ok=True)
    shard_index, shard_count = arguments.shard
    paths = [*list_job_paths(arguments.directory), arguments.directory / "probe.json"][shard_index::shard_count]
    with ThreadPoolExecutor(arguments.processes) as executor:
        list(executor.map(lambda path: write_reference(path, output_directory), paths))


if __name__ == "__main__":
    main()
