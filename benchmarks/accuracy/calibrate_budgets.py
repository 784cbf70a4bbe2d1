"""Compare the error bars of term budgets with exact values, at each budget from the third on.

It needs the target budget_errors_benchmark. Budgets without a correction are left out: their bar is a rigorous bound.
"""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from random import Random

import numpy as np
from numpy.typing import NDArray

from benchmarks.accuracy.budget_families import BUDGET_HELD_OUT_FAMILIES, BUDGET_TUNING_FAMILIES
from benchmarks.accuracy.calibrate import FAMILIES, run_first_point
from benchmarks.accuracy.long_problems import LONG_PROBLEMS, PROBLEM_SETS
from benchmarks.accuracy.problems import Job
from benchmarks.accuracy.solve_problems import EXACT_DIRECTORY
from benchmarks.measurement import DEFAULT_BINARY, print_row

GROUPS = {name: list(problems) for name, problems in PROBLEM_SETS.items()} | {
    "tuning_families": list(BUDGET_TUNING_FAMILIES),
    "held_out_families": list(BUDGET_HELD_OUT_FAMILIES),
    "cutoff_families": list(FAMILIES),
}
SEEDED_FAMILIES = BUDGET_TUNING_FAMILIES | BUDGET_HELD_OUT_FAMILIES | FAMILIES
COARSE_LEVEL_COUNT = 2
MIN_TRUE_ERROR = 3e-6  # Smaller errors are those of rounding. They are left out of the medians.
HEADER = ["problem", "values", "error above the bar", "the same in trusted steps", "largest error / bar"]
HEADER += ["median bar / error", "steps trusted", "steps truly within the tolerance"]


@dataclass
class LevelErrors:
    true_errors: NDArray[np.float64]
    bars: NDArray[np.float64]


def accepts_budget(job: Job) -> bool:
    return not {"gradient", "truncation"} & set(job) and '"noise"' not in json.dumps(job)


def measure_levels(name: str, seed: int, arguments: argparse.Namespace) -> list[LevelErrors]:
    if name in LONG_PROBLEMS:
        job, values = LONG_PROBLEMS[name], json.loads((EXACT_DIRECTORY / f"{name}.json").read_text())["values"]
    else:
        job, values = SEEDED_FAMILIES[name](Random(f"{name} {seed}"))
    if not accepts_budget(job):
        return []
    if values is None:
        values = run_first_point(job | {"truncation": {"cutoff": 0}}, arguments.binary)["values"][0]
    with tempfile.NamedTemporaryFile("w", suffix=".json") as job_file:
        json.dump(job | {"truncation": {"max_terms": 1}}, job_file)
        job_file.flush()
        command = [arguments.binary.with_name("budget_errors_benchmark"), job_file.name, str(arguments.threads)]
        output = subprocess.check_output([*command, *(str(round(budget)) for budget in arguments.budgets)], text=True)
    levels = [level for line in output.splitlines() if (level := json.loads(line))["is_corrected"]]
    return [
        LevelErrors(np.abs(np.subtract(level["estimates"], values)), np.array(level["errors"]))
        for level in levels[COARSE_LEVEL_COUNT:]
    ]


def print_statistics(label: str, levels: list[LevelErrors], tolerance: float) -> None:
    if not levels:
        return
    true_errors = np.concatenate([level.true_errors for level in levels])
    ratios = true_errors / np.concatenate([level.bars for level in levels])
    is_trusted = np.concatenate([np.logical_and.accumulate(level.bars <= tolerance) for level in levels])
    is_within = np.concatenate([np.logical_and.accumulate(level.true_errors <= tolerance) for level in levels])
    is_resolved = true_errors > MIN_TRUE_ERROR
    cells = [str(len(ratios)), f"{np.mean(ratios > 1):.2%}"]
    cells.append(f"{np.mean(ratios[is_trusted] > 1):.2%}" if is_trusted.any() else "-")
    cells.append(f"{ratios.max():.2f}")
    cells.append(f"{1 / np.median(ratios[is_resolved]):.1f}" if is_resolved.any() else "-")
    print_row([label, *cells, f"{is_trusted.mean():.0%}", f"{is_within.mean():.0%}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    choices = [*GROUPS, *LONG_PROBLEMS, *SEEDED_FAMILIES]
    parser.add_argument("problems", nargs="+", choices=choices, metavar="NAME", help=", ".join(choices))
    parser.add_argument("--budgets", nargs="+", type=float, default=[625 * 4**index for index in range(5)])
    parser.add_argument(
        "--seeds",
        nargs=2,
        type=int,
        default=[300, 304],
        metavar=("FIRST", "END"),
        help="of each family; tuning used seeds below 300",
    )
    parser.add_argument("--tolerance", type=float, default=0.01, help="of the trusted steps")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--threads", type=int, default=1, help="threads of each job")
    parser.add_argument("--processes", type=int, default=4, help="jobs at a time")
    arguments = parser.parse_args()

    members = {entry: GROUPS.get(entry, [entry]) for entry in arguments.problems}
    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = {
            name: [
                executor.submit(measure_levels, name, seed, arguments)
                for seed in (range(1) if name in LONG_PROBLEMS else range(*arguments.seeds))
            ]
            for name in dict.fromkeys(name for names in members.values() for name in names)
        }
    print_row(HEADER)
    print_row(["---"] * len(HEADER))
    for label, names in ({name: [name] for name in futures} | members).items():
        levels = [level for name in names for future in futures[name] for level in future.result()]
        print_statistics(label, levels, arguments.tolerance)


if __name__ == "__main__":
    main()
