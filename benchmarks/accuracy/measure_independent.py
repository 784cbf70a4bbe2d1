"""Run `independent_families` or `release_families` as `accuracy` jobs, and compare their bars with the true errors.

The output directory keeps jobs, exact values and results, so an interrupted measurement resumes. Results are keyed by
the binary's hash. Set OMP_NUM_THREADS=1, since the processes already use all of `--processes`.
"""

import argparse
import hashlib
import json
import resource
import subprocess
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import product
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.accuracy import independent_families, release_families
from benchmarks.circuits import Json
from benchmarks.measurement import DEFAULT_BINARY, print_row

FAMILIES = independent_families.FAMILIES | release_families.FAMILIES
DEFAULT_SETTINGS = ["0.03:1e3", "0.1:5e3", "0.01:1e4", "0.001:3e4", "0.03:5e4", "0.01:1e5", "0.003:3e5"]
# Rounding of the exact values, and the error of the central differences.
VALUE_RESOLUTION = 1e-11
DERIVATIVE_RESOLUTION = 1e-8


@dataclass(frozen=True)
class Case:
    family: str
    setting: str
    output_directory: Path

    @property
    def job_path(self) -> Path:
        return self.output_directory / f"{self.family}-{self.setting.replace(':', '-')}.json"

    def get_result_path(self, binary_hash: str) -> Path:
        return self.output_directory / binary_hash / self.job_path.name


@dataclass(frozen=True)
class Curve:
    """The steps of one point and state, or its derivatives. A `null` is NaN."""

    series: str
    errors: NDArray[np.float64]
    bars: NDArray[np.float64]
    is_trusted: NDArray[np.bool_]


@dataclass(frozen=True)
class Outcome:
    curves: list[Curve]
    processor_seconds: float

    @property
    def trusted_count(self) -> int:
        return sum(int(curve.is_trusted.sum()) for curve in self.curves)


def compute_hash(binary: Path) -> str:
    return hashlib.sha256(binary.read_bytes()).hexdigest()[:12]


def solve_family(family: str, output_directory: Path) -> None:
    path = output_directory / f"{family}.npy"
    if not path.exists():
        np.save(path, FAMILIES[family]().solve())


def run_case(case: Case, binaries: Sequence[Path]) -> None:
    tolerance, max_terms = map(float, case.setting.split(":"))
    job = FAMILIES[case.family]().job | {"accuracy": {"tolerance": tolerance, "max_terms": max_terms}}
    case.job_path.write_text(json.dumps(job))
    for binary in binaries:
        result_path = case.get_result_path(compute_hash(binary))
        if result_path.exists():
            continue
        start = resource.getrusage(resource.RUSAGE_CHILDREN)
        process = subprocess.run(
            [binary, "run", case.job_path, "--quiet", "--threads=1", "--memory=2GiB"], capture_output=True, text=True
        )
        end = resource.getrusage(resource.RUSAGE_CHILDREN)
        record = {
            "exit_code": process.returncode,
            "stderr": process.stderr,
            "processor_seconds": end.ru_utime + end.ru_stime - start.ru_utime - start.ru_stime,
            "result": json.loads(process.stdout) if process.returncode == 0 else None,
        }
        result_path.parent.mkdir(exist_ok=True)
        result_path.write_text(json.dumps(record))


def read_row(point: Json, state_index: int, tolerance: float, exact: NDArray[np.complex128]) -> Curve:
    if "gradients" in point:
        names = sorted(point["gradients"][state_index])
        values, bars = (
            np.array([point[field][state_index][name] for name in names], dtype=float)
            for field in ("gradients", "gradient_errors")
        )
        return Curve("derivatives", np.abs(values - exact), bars, bars <= tolerance)
    values, bars = (np.array(point[field][state_index], dtype=float) for field in ("values", "errors"))
    imaginary_values = np.array(point["imaginary_values"][state_index] if "imaginary_values" in point else 0, float)
    series = "correlators" if "correlator" in point else "budgets" if point["cutoff"] is None else "cutoffs"
    is_trusted = np.arange(len(exact)) < point["trusted_repetitions"][state_index]
    return Curve(series, np.abs(values + 1j * imaginary_values - exact), bars, is_trusted)


def read_outcome(case: Case, binary_hash: str) -> Outcome | None:
    record = json.loads(case.get_result_path(binary_hash).read_text())
    if record["exit_code"] != 0:
        print(
            f"{case.job_path.name}: binary {binary_hash} exits with {record['exit_code']}: {record['stderr'].strip()}"
        )
        return None
    result = record["result"]
    rows = [(point, index) for point in result["points"] for index in range(len(point["values"]))]
    exact_rows = np.load(case.output_directory / f"{case.family}.npy")
    curves = [read_row(*row, result["tolerance"], exact) for row, exact in zip(rows, exact_rows, strict=True)]
    return Outcome(curves, record["processor_seconds"])


def format_coverage(curves: Sequence[Curve], only_trusted: bool) -> list[str]:
    """Returns the cells: values, errors above their bar, worst error over bar, and median bar over error."""
    ratios: list[float] = []
    for curve in curves:
        resolution = DERIVATIVE_RESOLUTION if curve.series == "derivatives" else VALUE_RESOLUTION
        is_selected = (curve.errors > resolution) & (curve.is_trusted | (not only_trusted))
        ratios.extend(curve.errors[is_selected] / curve.bars[is_selected])
    if not ratios:
        return ["0", "", "", ""]
    miss_count = sum(ratio > 1 for ratio in ratios)
    misses = f"{miss_count} ({miss_count / len(ratios):.2%})"
    return [str(len(ratios)), misses, f"{max(ratios):.2f}", f"{1 / np.median(ratios):.1f}"]


def print_table(groups: dict[str, list[tuple[Outcome, Outcome | None]]]) -> None:
    coverage = ["Above bar", "Worst error/bar", "Median bar/error"]
    header = ["", "Jobs", "Nulls", "Values", *coverage, "Trusted values", *coverage]
    header += ["Trusted steps : baseline", "Jobs with fewer", "Seconds : baseline"]
    print_row(header)
    print_row(["---"] * len(header))
    for name, outcomes in groups.items():
        curves = [curve for outcome, _ in outcomes for curve in outcome.curves]
        pairs = [(outcome, baseline) for outcome, baseline in outcomes if baseline]
        print_row(
            [
                name,
                str(len(outcomes)),
                str(sum(int(np.isnan(curve.errors + curve.bars).sum()) for curve in curves)),
                *format_coverage(curves, only_trusted=False),
                *format_coverage(curves, only_trusted=True),
                " : ".join(str(sum(pair[side].trusted_count for pair in pairs)) for side in (0, 1)),
                str(sum(outcome.trusted_count < baseline.trusted_count for outcome, baseline in pairs)),
                " : ".join(f"{sum(pair[side].processor_seconds for pair in pairs):.1f}" for side in (0, 1)),
            ]
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--baseline", type=Path, help="another binary, for trusted steps and processor time")
    parser.add_argument("--families", nargs="+", choices=list(FAMILIES), default=list(independent_families.FAMILIES))
    parser.add_argument(
        "--release-families", dest="families", action="store_const", const=list(release_families.FAMILIES)
    )
    parser.add_argument("--settings", nargs="+", metavar="TOLERANCE:MAX_TERMS", default=DEFAULT_SETTINGS)
    parser.add_argument("--group-by", nargs="+", choices=["series", "family", "setting"], default=["series"])
    parser.add_argument("--processes", type=int, default=4)
    arguments = parser.parse_args()
    output_directory = arguments.output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    binaries = [binary.resolve() for binary in (arguments.binary, arguments.baseline) if binary]
    cases = [Case(name, setting, output_directory) for setting, name in product(arguments.settings, arguments.families)]
    with ProcessPoolExecutor(arguments.processes) as executor:
        futures = [executor.submit(solve_family, family, output_directory) for family in arguments.families]
        futures += [executor.submit(run_case, case, binaries) for case in cases]
        for future in futures:
            future.result()

    hashes = [compute_hash(binary) for binary in binaries]
    groups: dict[str, list[tuple[Outcome, Outcome | None]]] = {}
    for case in cases:
        outcome = read_outcome(case, hashes[0])
        baseline = read_outcome(case, hashes[1]) if arguments.baseline else None
        if outcome:
            labels = {"series": outcome.curves[0].series, "family": case.family, "setting": case.setting}
            groups.setdefault(", ".join(labels[key] for key in arguments.group_by), []).append((outcome, baseline))
    print_table(dict(sorted(groups.items())))


if __name__ == "__main__":
    main()
