"""Time a paulimesh process, and format the measurements."""

import json
import statistics
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from benchmarks.circuits import Json

REPOSITORY = Path(__file__).resolve().parents[1]
DEFAULT_BINARY = REPOSITORY / "build/bin/paulimesh"


@dataclass(frozen=True)
class Measurement:
    seconds: float
    term_count: int
    peak_memory_bytes: int
    values: list[float]


def run_paulimesh(binary: Path, job_path: Path, thread_count: int) -> tuple[Measurement, Json]:
    start = time.perf_counter()
    output = subprocess.check_output([binary, "run", job_path, "--json", "--quiet", f"--threads={thread_count}"])
    seconds = time.perf_counter() - start
    result = json.loads(output)
    term_count, byte_count = (result["statistics"][key] for key in ("peak_term_count", "peak_memory_bytes"))
    return Measurement(seconds, term_count, byte_count, result["points"][0]["values"][0]), result


def get_median_seconds(measurements: list[Measurement]) -> float:
    return statistics.median(measurement.seconds for measurement in measurements)


def format_seconds(measurements: list[Measurement]) -> str:
    seconds = [measurement.seconds for measurement in measurements]
    return f"{get_median_seconds(measurements):.3g} ({min(seconds):.3g}-{max(seconds):.3g})"


def print_row(cells: list[str]) -> None:
    print("| " + " | ".join(cells) + " |", flush=True)
