"""Compare truncation errors with those of release 0.2.0 on the problems without gradients, as a Markdown table.

The exit code is 1 if a problem's error ratio is above MAX_ERROR_RATIO, or a term count is too low.
"""

import argparse
import json
import math
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.accuracy.calibrate import MIN_TRUE_ERROR
from benchmarks.accuracy.problems import PROBLEMS, Job
from benchmarks.accuracy.solve_problems import EXACT_DIRECTORY
from benchmarks.measurement import DEFAULT_BINARY, print_row, run_paulimesh
from benchmarks.workloads import MIN_TERM_FRACTION

CUTOFFS = [1e-3 / 2**index for index in range(14)]
MAX_ERROR_RATIO = 1.15
HEADER = ["problem", "group order", "cutoffs", "terms", "error ratio", "range", "at finest cutoff", "lowest term ratio"]


def count_averaged_sites(job: Job) -> int:
    """Return the divisor of a lattice mean's cutoff, which release 0.2.0 does not apply."""
    return math.prod(job["model"]["size"]) if "model" in job and list(job["observable"]) == ["quantity"] else 1


def measure_problem(name: str, arguments: argparse.Namespace) -> bool:
    """Print the geometric mean, over the cutoffs, of the ratio of RMS errors. Return whether the limits hold."""
    exact_values = json.loads((EXACT_DIRECTORY / f"{name}.json").read_text())["values"]
    error_ratios, term_ratios = [], []
    with tempfile.TemporaryDirectory() as directory:
        job_path = Path(directory) / "job.json"
        for cutoff in CUTOFFS:
            job_path.write_text(json.dumps(PROBLEMS[name] | {"truncation": {"cutoff": cutoff}}))
            run, result = run_paulimesh(arguments.binary, job_path, 1)
            baseline_cutoff = cutoff / count_averaged_sites(PROBLEMS[name])
            job_path.write_text(json.dumps(PROBLEMS[name] | {"truncation": {"cutoff": baseline_cutoff}}))
            baseline_run, _ = run_paulimesh(arguments.baseline, job_path, 1)
            error, baseline_error = (
                max(np.sqrt(np.mean(np.subtract(values, exact_values) ** 2)), MIN_TRUE_ERROR)
                for values in (run.values, baseline_run.values)
            )
            error_ratios.append(error / baseline_error)
            term_ratios.append(run.term_count / baseline_run.term_count)
            if run.term_count > arguments.terms:
                break
    mean_ratio = statistics.geometric_mean(error_ratios)
    cells = [f"`{name}`", str(result["statistics"]["symmetry_group_order"]), str(len(error_ratios))]
    cells += [f"{run.term_count:,}", f"{mean_ratio:.3f}", f"{min(error_ratios):.2f}-{max(error_ratios):.2f}"]
    print_row([*cells, f"{error_ratios[-1]:.2f}", f"{min(term_ratios):.3f}"])
    return mean_ratio <= MAX_ERROR_RATIO and min(term_ratios) > MIN_TERM_FRACTION


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    names = [name for name, job in PROBLEMS.items() if "gradient" not in job]
    parser.add_argument("baseline", type=Path, help="the binary of release 0.2.0")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--problems", nargs="+", choices=names, default=names, metavar="NAME")
    parser.add_argument("--terms", type=float, default=4e6, help="the cutoff is halved until this count is exceeded")
    parser.add_argument("--processes", type=int, default=4, help="jobs at a time")
    arguments = parser.parse_args()
    print_row(HEADER)
    print_row(["---"] * len(HEADER))
    with ThreadPoolExecutor(arguments.processes) as executor:
        outcomes = list(executor.map(partial(measure_problem, arguments=arguments), arguments.problems))
    if failed_names := [name for name, has_passed in zip(arguments.problems, outcomes, strict=True) if not has_passed]:
        sys.exit(f"outside the limits: {' '.join(failed_names)}")


if __name__ == "__main__":
    main()
