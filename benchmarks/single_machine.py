"""Time pairs of configurations on one machine alternately, and print their medians, ranges and ratio."""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.compare import DEFAULT_BINARY
from benchmarks.workloads import build_job

# Runs a job and returns its wall time in seconds and its result.
Variant = Callable[[], tuple[float, Json]]
SMALL_JOB_CUTOFF = 7e-4  # `hubbard` then peaks near 1e4 terms.


def make_variant(directory: Path, job: Json, *command: str, instruction_set: str = "") -> Variant:
    path = directory / f"job-{len(list(directory.iterdir()))}.json"
    path.write_text(json.dumps(job))
    environment = {**os.environ, "PAULIMESH_INSTRUCTION_SET": instruction_set}

    def run_job() -> tuple[float, Json]:
        start = time.perf_counter()
        output = subprocess.check_output([DEFAULT_BINARY, *(command or ["run", "--quiet"]), path], env=environment)
        return time.perf_counter() - start, json.loads(output)

    return run_job


def print_comparison(variants: dict[str, Variant], repeat_count: int) -> None:
    runs: dict[str, list[tuple[float, Json]]] = {name: [] for name in variants}
    for _ in range(repeat_count):
        for name, run_job in variants.items():
            runs[name].append(run_job())
    first_median = statistics.median(seconds for seconds, _ in next(iter(runs.values())))
    for name, measurements in runs.items():
        times = [seconds for seconds, _ in measurements]
        result = measurements[-1][1]
        counts = result["statistics"]
        work = counts["branch_count"] + counts["swept_term_count"]
        print(
            f"{name}: {statistics.median(times):.3g} s ({min(times):.3g}-{max(times):.3g}), "
            f"{statistics.median(times) / first_median:.2f}x, {counts['peak_term_count']:.3g} terms, "
            f"{counts['peak_memory_bytes'] / 1e6:.0f} MB, {counts['branch_count']:.3g} branches, "
            f"{statistics.median(times) / work * 1e9:.2f} ns per branch or swept term, "
            f"digest {result['points'][0]['operator_digest'][:8]}",
            flush=True,
        )


@contextlib.contextmanager
def start_cluster(directory: Path) -> Iterator[tuple[str, ...]]:
    """Yield the submit command of a cluster with two workers: one computes, and the other holds checkpoint copies."""
    arguments = ["--directory", str(directory / "cluster")]
    up_command = [str(DEFAULT_BINARY), "cluster", "up", *arguments, "--workers=2"]
    subprocess.run([*up_command, f"--threads={len(os.sched_getaffinity(0))}"], check=True, capture_output=True)
    try:
        yield ("submit", "--wait", "--json", "--cluster", str(directory / "cluster/cluster.json"))
    finally:
        subprocess.run([DEFAULT_BINARY, "cluster", "down", *arguments], check=True, capture_output=True)


def compare_instruction_sets(directory: Path, repeat_count: int) -> None:
    job = build_job("hubbard", 2e-5)
    names = ("avx512", "avx2", "baseline")
    print_comparison({name: make_variant(directory, job, instruction_set=name) for name in names}, repeat_count)


def compare_cluster(directory: Path, repeat_count: int) -> None:
    with start_cluster(directory) as submit_command:
        for name, job in (("small", build_job("hubbard", SMALL_JOB_CUTOFF)), ("hubbard", build_job("hubbard"))):
            variants = {
                f"{name} run": make_variant(directory, job),
                f"{name} on one worker": make_variant(directory, {**job, "resources": {"workers": 1}}, *submit_command),
            }
            print_comparison(variants, repeat_count)


def compare_busy_core(directory: Path, repeat_count: int) -> None:
    for name, cutoff in (("hubbard_coarse", None), ("hubbard", 2e-5)):
        run_job = make_variant(directory, build_job(name, cutoff))

        def run_beside_loop(run_job: Variant = run_job) -> tuple[float, Json]:
            with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as process:
                try:
                    return run_job()
                finally:
                    process.kill()

        print_comparison({f"{name} alone": run_job, f"{name} beside a busy core": run_beside_loop}, repeat_count)


def compare_gradient(directory: Path, repeat_count: int) -> None:
    ansatz = build_job("ansatz")
    zero_angles = {
        name: value * (index % 3 != 0) for index, (name, value) in enumerate(ansatz["parameters"][0].items())
    }
    hubbard = build_job("hubbard", 3e-5)
    for layer_index, layer in enumerate(hubbard["circuit"]["layers"]):
        for gate in layer:
            gate.update(parameter=f"layer{layer_index}", scale=gate.pop("angle"))
    hubbard["parameters"] = [{f"layer{index}": 1.0 for index in range(len(hubbard["circuit"]["layers"]))}]
    jobs = {"ansatz": ansatz, "ansatz, a third at 0,": {**ansatz, "parameters": [zero_angles]}, "hubbard": hubbard}
    for name, job in jobs.items():
        variants = {
            f"{name} value": make_variant(directory, {**job, "gradient": False}),
            f"{name} gradient": make_variant(directory, {**job, "gradient": True}),
        }
        print_comparison(variants, repeat_count)


def compare_sizes(directory: Path, repeat_count: int) -> None:
    """The larger job has 1e9 terms and needs 45 GB."""
    variants = {f"cutoff {cutoff}": make_variant(directory, build_job("hubbard", cutoff)) for cutoff in (1e-5, 2.3e-6)}
    print_comparison(variants, repeat_count)


COMPARISONS = {
    "instruction_sets": compare_instruction_sets,
    "cluster": compare_cluster,
    "busy_core": compare_busy_core,
    "gradient": compare_gradient,
    "sizes": compare_sizes,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=COMPARISONS)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for name in arguments.names:
        with tempfile.TemporaryDirectory() as directory:
            COMPARISONS[name](Path(directory), arguments.repeats)


if __name__ == "__main__":
    main()
