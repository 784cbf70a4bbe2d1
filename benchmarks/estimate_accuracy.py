"""Compare `paulimesh estimate`, with pilots of a hundredth of the terms, with the full run of each workload."""

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path

from benchmarks.measurement import DEFAULT_BINARY, print_row, run_paulimesh
from benchmarks.workloads import WORKLOADS, build_job


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=WORKLOADS, metavar="NAME")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--cutoff-factor", type=float, default=1, help="multiplies each workload's cutoff")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()

    header = ["workload", "cutoff", "terms", "over the pilot", "terms ratio", "memory ratio", "time ratio"]
    print("Ratios are the estimate over the measurement.\n")
    print_row(header)
    print_row(["---"] * len(header))
    for name in arguments.names:
        cutoff = WORKLOADS[name].cutoff * arguments.cutoff_factor
        with tempfile.NamedTemporaryFile("w", suffix=".json") as job_file:
            json.dump(build_job(name, cutoff), job_file)
            job_file.flush()
            actual, _ = run_paulimesh(arguments.binary, Path(job_file.name), arguments.threads)
            options = ["--quiet", f"--threads={arguments.threads}", f"--pilot-terms={actual.term_count // 100}"]
            estimate = json.loads(subprocess.check_output([arguments.binary, "estimate", job_file.name, *options]))
        ratios = (
            estimate["peak_term_count"] / actual.term_count,
            estimate["peak_memory_bytes"] / actual.peak_memory_bytes,
            estimate["seconds"] / actual.seconds,
        )
        factor = actual.term_count / estimate["pilots"][-1]["peak_term_count"]
        size_cells = [f"`{name}`", f"{cutoff:.2g}", f"{actual.term_count:,}", f"{factor:.0f}x"]
        print_row(size_cells + [f"{ratio:.2f}" for ratio in ratios])


if __name__ == "__main__":
    main()
