"""Compare the error bars of jobs with a tolerance, and of jobs with a list of cutoffs, with exact values."""

import argparse
import json
import subprocess
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

import numpy as np

from benchmarks.accuracy.ansatz_families import ANSATZ_FAMILIES
from benchmarks.accuracy.coherent_families import COHERENT_FAMILIES
from benchmarks.accuracy.exact_circuits import solve_circuit
from benchmarks.accuracy.held_out_families import HELD_OUT_FAMILIES
from benchmarks.accuracy.lattice_families import LATTICE_FAMILIES
from benchmarks.accuracy.layered_bath_families import LAYERED_BATH_FAMILIES
from benchmarks.accuracy.problems import HELD_OUT_PROBLEMS, PROBLEMS, TUNING_PROBLEMS, Job
from benchmarks.accuracy.solve_problems import EXACT_DIRECTORY
from benchmarks.accuracy.tuning_families import TUNING_FAMILIES
from benchmarks.measurement import DEFAULT_BINARY, print_row

FAMILIES = TUNING_FAMILIES | HELD_OUT_FAMILIES | COHERENT_FAMILIES | ANSATZ_FAMILIES | LAYERED_BATH_FAMILIES
FAMILIES |= LATTICE_FAMILIES
GROUPS = {
    "tuning problems": list(TUNING_PROBLEMS),
    "held-out problems": list(HELD_OUT_PROBLEMS),
    "tuning families": list(TUNING_FAMILIES),
    "held-out families": list(HELD_OUT_FAMILIES),
    "coherent families": list(COHERENT_FAMILIES),
    "ansatz families": list(ANSATZ_FAMILIES),
    "layered bath families": list(LAYERED_BATH_FAMILIES),
    "lattice families": list(LATTICE_FAMILIES),
}
TOLERANCES = (1e-1, 1e-2, 1e-3)
CUTOFF_LIST_RATIOS = ((1, 4, 16), (1, 3, 10), (1, 10))
FAMILY_TOLERANCES = (1e-1, 3e-2, 1e-2, 3e-3, 1e-3)
FAMILY_LIMITS = {"max_terms": 3e4, "max_work": 2e6}
MAX_FAMILY_CUTOFF = 2e-3  # Below the largest coefficient of each observable.
# Smaller errors are those of rounding or of the exact gradients' finite differences. They are left out of the medians.
MIN_TRUE_ERROR = 1e-9

Ratios = dict[str, list[float]]  # By "tolerance", "list" or "gradient": the true errors over their error bars.


def run_first_point(job: Job, binary: Path) -> dict[str, Any]:
    command = [str(binary), "run", "-", "--threads", "1", "--quiet"]
    output = subprocess.run(command, input=json.dumps(job), capture_output=True, text=True, check=True).stdout
    return dict(json.loads(output)["points"][0])


def run_tolerance(job: Job, accuracy: dict[str, float], binary: Path) -> dict[str, Any]:
    """A partition capacity keeps the job on cutoffs; this one is never reached."""
    return run_first_point(job | {"accuracy": accuracy, "resources": {"partition_capacity": 10**9}}, binary)


def run_cutoff_list(job: Job, cutoffs: list[float], binary: Path) -> dict[str, Any]:
    return run_first_point(job | {"truncation": job.get("truncation", {}) | {"cutoff": cutoffs}}, binary)


def add_ratios(ratios: Ratios, kind: str, point: dict[str, Any], exact: dict[str, Any]) -> None:
    def compute_ratios(actual: list[float], expected: list[float], bars: list[float]) -> list[float]:
        true_errors = np.abs(np.subtract(actual, expected))
        return list(np.where(true_errors > MIN_TRUE_ERROR, true_errors / bars, 0))

    count = len(point["steps"])
    ratios[kind] += compute_ratios(point["estimates"][0][:count], exact["values"][:count], point["errors"][0][:count])
    if point.get("gradients"):
        gradient, bars = (list(point[key][0].values()) for key in ("gradients", "gradient_errors"))
        ratios["gradient"] += compute_ratios(gradient, exact["gradient"], bars)


def measure_problem(name: str, binary: Path, max_term_count: int) -> Ratios:
    """Run each tolerance, and after it a list whose finest cutoff is the one that the tolerance chose."""
    exact = json.loads((EXACT_DIRECTORY / f"{name}.json").read_text())
    ratios: Ratios = defaultdict(list)
    job = PROBLEMS[name]
    largest_cutoff = (job["observable"][0]["coefficient"] if "circuit" in job else 1 / 16) / 2
    for tolerance, factors in zip(TOLERANCES, CUTOFF_LIST_RATIOS, strict=True):
        point = run_tolerance(job, {"tolerance": tolerance, "max_terms": max_term_count}, binary)
        add_ratios(ratios, "tolerance", point, exact)
        section, key = ("circuit", "repeat") if "circuit" in job else ("model", "steps")
        cutoff = min(point["cutoff"], largest_cutoff / factors[-1])
        shortened_job = job | {section: job[section] | {key: len(point["steps"])}}
        add_ratios(
            ratios, "list", run_cutoff_list(shortened_job, [cutoff * factor for factor in factors], binary), exact
        )
    return ratios


def measure_family_member(name: str, seed: int, binary: Path) -> Ratios:
    """Run one random tolerance and one list of cutoffs."""
    rng = Random(f"{name} {seed}")
    job, values = FAMILIES[name](rng)
    exact: dict[str, Any] = {"values": values}
    if values is None:
        point = run_first_point(job | {"truncation": {"cutoff": 0}}, binary)
        exact = {"values": point["values"][0], "gradient": list(point.get("gradients", [{}])[0].values())}
    elif job.get("gradient"):
        exact = solve_circuit(job)
    ratios: Ratios = defaultdict(list)
    point = run_tolerance(job, {"tolerance": rng.choice(FAMILY_TOLERANCES), **FAMILY_LIMITS}, binary)
    add_ratios(ratios, "tolerance", point, exact)
    factors = rng.choice([(1, 2, 4), *CUTOFF_LIST_RATIOS])
    cutoff = min(point["cutoff"] * rng.choice([1, 3, 10]), MAX_FAMILY_CUTOFF / factors[-1])
    if point["stop_reason"] in ("tolerance", "no_improvement"):
        add_ratios(ratios, "list", run_cutoff_list(job, [cutoff * factor for factor in factors], binary), exact)
    return ratios


def print_statistics(label: str, ratio_list: list[float]) -> None:
    if not ratio_list:
        return
    ratios = np.array(ratio_list)
    median = f"{1 / np.median(ratios[ratios > 0]):.1f}" if ratios.any() else "-"
    print_row([label, str(len(ratios)), f"{np.mean(ratios > 1):.2%}", f"{ratios.max():.2f}", median])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    names = [*PROBLEMS, *FAMILIES]
    parser.add_argument("--problems", nargs="+", choices=names, default=names, metavar="NAME", help="or families")
    parser.add_argument(
        "--seeds",
        nargs=2,
        type=int,
        default=[300, 320],
        metavar=("FIRST", "END"),
        help="of each family; tuning used seeds below 300",
    )
    parser.add_argument("--max-terms", type=int, default=300_000, help="of the problems that are not in a family")
    parser.add_argument("--processes", type=int, default=4, help="jobs at a time")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()

    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = {
            name: [executor.submit(measure_problem, name, arguments.binary, arguments.max_terms)]
            if name in PROBLEMS
            else [
                executor.submit(measure_family_member, name, seed, arguments.binary) for seed in range(*arguments.seeds)
            ]
            for name in arguments.problems
        }

    def list_ratios(names: list[str], kinds: list[str]) -> list[float]:
        results = [future.result() for name in names for future in futures.get(name, [])]
        return [ratio for ratios in results for kind in kinds for ratio in ratios[kind]]

    kinds = ["tolerance", "list", "gradient"]
    header = ["problem", "values", "error above the bar", "largest error / bar", "median bar / error"]
    print_row(header)
    print_row(["---"] * len(header))
    for name in futures:
        print_statistics(name, list_ratios([name], kinds))
    for label, members in GROUPS.items():
        for kind in kinds:
            print_statistics(f"{label}, {kind}", list_ratios(members, [kind]))


if __name__ == "__main__":
    main()
