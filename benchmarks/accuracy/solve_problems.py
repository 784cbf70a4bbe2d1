"""Compute the exact values of calibration problems, and store them in exact_values/."""

import argparse
import json
from pathlib import Path

from benchmarks.accuracy.exact_circuits import solve_circuit
from benchmarks.accuracy.exact_hubbard import solve_hubbard
from benchmarks.accuracy.long_problems import LONG_PROBLEMS
from benchmarks.accuracy.problems import PROBLEMS

EXACT_DIRECTORY = Path(__file__).parent / "exact_values"
# solve_hubbard has no periodic boundary and no flux.
SOLVABLE_PROBLEMS = {
    name: job
    for name, job in (PROBLEMS | LONG_PROBLEMS).items()
    if not {"boundary", "flux"} & set(job.get("model", {}))
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=SOLVABLE_PROBLEMS, metavar="NAME")
    for name in parser.parse_args().names:
        job = SOLVABLE_PROBLEMS[name]
        solution = solve_hubbard(job) if "model" in job else solve_circuit(job)
        (EXACT_DIRECTORY / f"{name}.json").write_text(json.dumps(solution) + "\n")


if __name__ == "__main__":
    main()
