"""Compare the error bars of jobs with a tolerance, and of jobs with a list of cutoffs, with exact values."""

import argparse
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.accuracy.problems import HELD_OUT_PROBLEMS, PROBLEMS, TUNING_PROBLEMS, Job
from benchmarks.accuracy.solve_problems import EXACT_DIRECTORY
from benchmarks.compare import DEFAULT_BINARY, print_row

TOLERANCES = (1e-1, 1e-2, 1e-3)
CUTOFF_LIST_RATIOS = ((1, 4, 16), (1, 3, 10), (1, 10))
# Smaller errors are those of rounding or of the exact gradients' finite differences. They are left out of the medians.
MIN_TRUE_ERROR = 1e-9
KINDS = ("tolerance", "list", "gradient")

Samples = dict[str, list[tuple[float, float]]]  # By kind, pairs of a true error and its error bar.


def run_job(job: Job, binary: Path) -> list[dict[str, Any]]:
    command = [str(binary), "run", "-", "--threads", "2", "--quiet"]
    output = subprocess.run(command, input=json.dumps(job), capture_output=True, text=True, check=True).stdout
    return list(json.loads(output)["points"])


def collect_samples(name: str, binary: Path, max_term_count: int) -> Samples:
    """Run each tolerance, and after it a list whose finest cutoff is the one that the tolerance chose."""
    exact = json.loads((EXACT_DIRECTORY / f"{name}.json").read_text())
    samples: Samples = {kind: [] for kind in KINDS}

    def add_point(kind: str, point: dict[str, Any]) -> None:
        true_errors = np.abs(np.subtract(point["estimates"][0], exact["values"][: len(point["steps"])]))
        samples[kind] += zip(true_errors, point["errors"][0], strict=True)
        if point.get("gradients"):
            true_errors = np.abs(np.subtract(list(point["gradients"][0].values()), exact["gradient"]))
            samples["gradient"] += zip(true_errors, point["gradient_errors"][0].values(), strict=True)

    job = PROBLEMS[name]
    largest_cutoff = (job["observable"][0]["coefficient"] if "circuit" in job else 1 / 16) / 2
    for tolerance, ratios in zip(TOLERANCES, CUTOFF_LIST_RATIOS, strict=True):
        (point,) = run_job(job | {"accuracy": {"tolerance": tolerance, "max_terms": max_term_count}}, binary)
        add_point("tolerance", point)
        section, key = ("circuit", "repeat") if "circuit" in job else ("model", "steps")
        cutoff = min(point["cutoff"], largest_cutoff / ratios[-1])
        fields = {
            section: job[section] | {key: len(point["steps"])},
            "truncation": {"cutoff": [cutoff * ratio for ratio in ratios]},
        }
        add_point("list", run_job(job | fields, binary)[0])
    return samples


def print_statistics(label: str, pairs: list[tuple[float, float]]) -> None:
    true_errors, bars = np.transpose(pairs)
    ratios = np.where(true_errors > MIN_TRUE_ERROR, true_errors / bars, 0)
    median = f"{1 / np.median(ratios[ratios > 0]):.1f}" if ratios.any() else "-"
    print_row([label, str(len(pairs)), f"{np.mean(ratios > 1):.1%}", f"{ratios.max():.2f}", median])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--problems", nargs="+", choices=PROBLEMS, default=list(PROBLEMS), metavar="NAME")
    parser.add_argument("--max-terms", type=int, default=300_000)
    parser.add_argument("--processes", type=int, default=4, help="jobs at a time, with two threads each")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()

    with ThreadPoolExecutor(arguments.processes) as executor:
        futures = {
            name: executor.submit(collect_samples, name, arguments.binary, arguments.max_terms)
            for name in arguments.problems
        }
    samples = {name: future.result() for name, future in futures.items()}
    header = ["problem", "values", "error above the bar", "largest error / bar", "median bar / error"]
    print_row(header)
    print_row(["---"] * len(header))
    for name, problem_samples in samples.items():
        print_statistics(name, problem_samples["tolerance"] + problem_samples["list"])
    for label, problems in (("tuning", TUNING_PROBLEMS), ("held out", HELD_OUT_PROBLEMS)):
        for kind in KINDS:
            if pairs := [pair for name in samples if name in problems for pair in samples[name][kind]]:
                print_statistics(f"{label}, {kind}", pairs)


if __name__ == "__main__":
    main()
