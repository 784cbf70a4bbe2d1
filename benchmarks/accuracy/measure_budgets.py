"""Print the true errors of term budgets and cutoffs on problems with exact values, as Markdown tables.

A cell has the largest and the RMS error in the first half of the steps, the third quarter or the last quarter, which
are steps 1-40, 41-60 and 61-80 of 80. The last row of a table has the geometric means.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.accuracy.long_problems import LONG_PROBLEMS, PROBLEM_SETS
from benchmarks.accuracy.problems import Job
from benchmarks.accuracy.solve_problems import EXACT_DIRECTORY
from benchmarks.measurement import DEFAULT_BINARY, print_row

MIN_ERROR = 1e-6  # The accuracy of the exact values that were computed in single precision.
HEADER = ["problem", "first half", "third quarter", "last quarter", "stored terms", "processor seconds"]


def run_timed_job(job: Job, arguments: argparse.Namespace) -> tuple[Job, float]:
    """Return the result and the processor seconds."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as job_file:
        json.dump(job, job_file)
        job_file.flush()
        command = [arguments.binary, "run", job_file.name, "--json", "--quiet", f"--threads={arguments.threads}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            output = process.stdout.read()
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    return json.loads(output), usage.ru_utime + usage.ru_stime


def measure_problem(name: str, truncation: Job, arguments: argparse.Namespace) -> list[float]:
    """Return the largest and the RMS error of each window, the stored terms and the processor seconds."""
    result, seconds = run_timed_job(LONG_PROBLEMS[name] | {"truncation": truncation}, arguments)
    point = result["points"][0]
    values = point["values" if arguments.uncorrected or "estimates" not in point else "estimates"][0]
    errors = np.abs(np.subtract(values, json.loads((EXACT_DIRECTORY / f"{name}.json").read_text())["values"]))
    figures = []
    for window in np.split(errors, [len(errors) // 2, 3 * len(errors) // 4]):
        figures += [max(window.max(), MIN_ERROR), max(np.sqrt(np.mean(window**2)), MIN_ERROR)]
    return [*figures, result["statistics"]["peak_stored_term_count"], seconds]


def print_figures(label: str, figures: list[float]) -> None:
    error_cells = [f"{figures[index]:.2g} / {figures[index + 1]:.2g}" for index in (0, 2, 4)]
    print_row([label, *error_cells, f"{figures[6]:,.0f}", f"{figures[7]:.3g}"])


def print_table(truncation: Job, names: list[str], arguments: argparse.Namespace) -> None:
    print(f"\ntruncation: {json.dumps(truncation)}\n")
    print_row(HEADER)
    print_row(["---"] * len(HEADER))
    rows = []
    with ThreadPoolExecutor(arguments.processes) as executor:
        measurements = executor.map(partial(measure_problem, truncation=truncation, arguments=arguments), names)
        for name, figures in zip(names, measurements, strict=True):
            rows.append(figures)
            if not arguments.means_only:
                print_figures(f"`{name}`", figures)
    print_figures("geometric mean", [statistics.geometric_mean(column) for column in zip(*rows, strict=True)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    choices = [*PROBLEM_SETS, *LONG_PROBLEMS]
    parser.add_argument("problems", nargs="+", choices=choices, metavar="NAME", help=", ".join(choices))
    parser.add_argument("--budgets", nargs="+", type=float, default=[], help="values of truncation.max_terms")
    parser.add_argument("--cutoffs", nargs="+", type=float, default=[], help="values of truncation.cutoff")
    parser.add_argument("--cutoff-lists", nargs="+", type=float, default=[], help="c, for the estimates of [c, 2c, 4c]")
    parser.add_argument("--uncorrected", action="store_true", help="compare the values instead of the estimates")
    parser.add_argument("--means-only", action="store_true", help="print only the geometric means")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--threads", type=int, default=1, help="threads of each job")
    parser.add_argument("--processes", type=int, default=1, help="jobs at a time")
    arguments = parser.parse_args()
    truncations: list[Job] = [{"max_terms": round(budget)} for budget in arguments.budgets]
    truncations += [{"cutoff": cutoff} for cutoff in arguments.cutoffs]
    truncations += [{"cutoff": [cutoff, 2 * cutoff, 4 * cutoff]} for cutoff in arguments.cutoff_lists]
    if not truncations:
        parser.error("expected --budgets, --cutoffs or --cutoff-lists")
    names = [name for entry in arguments.problems for name in PROBLEM_SETS.get(entry, [entry])]
    for truncation in truncations:
        print_table(truncation, names, arguments)


if __name__ == "__main__":
    main()
