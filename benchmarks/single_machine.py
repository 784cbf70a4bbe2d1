"""Time configurations on one machine alternately, and print their medians, ranges and ratios."""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.feature_jobs import build_feature_jobs
from benchmarks.local_cluster import LocalCluster, run_local_cluster
from benchmarks.measurement import DEFAULT_BINARY
from benchmarks.standard_jobs import build_hubbard
from benchmarks.workloads import build_job

# Runs a job and returns its wall time in seconds and its result.
Variant = Callable[[], tuple[float, Json]]
Runs = list[tuple[float, Json]]
PROCESSOR_COUNT = len(os.sched_getaffinity(0))
QUENCH_NAMES = ("hubbard", "quench", "periodic", "disordered")
LIMITED_BYTES_PER_STORED_TERM = 45


def make_variant(directory: Path, job: Json, *command: str, instruction_set: str = "") -> Variant:
    path = directory / f"job-{len(list(directory.iterdir()))}.json"
    path.write_text(json.dumps(job))
    environment = {**os.environ, "PAULIMESH_INSTRUCTION_SET": instruction_set}

    def run_job() -> tuple[float, Json]:
        start = time.perf_counter()
        output = subprocess.check_output([DEFAULT_BINARY, *(command or ["run", "--quiet"]), path], env=environment)
        return time.perf_counter() - start, json.loads(output)

    return run_job


def run_alternately(variants: dict[str, Variant], repeat_count: int) -> dict[str, Runs]:
    runs: dict[str, Runs] = {name: [] for name in variants}
    for _ in range(repeat_count):
        for name, run_job in variants.items():
            runs[name].append(run_job())
    return runs


def format_seconds(runs: Runs) -> str:
    times = [seconds for seconds, _ in runs]
    return f"{statistics.median(times):.3g} ({min(times):.3g}-{max(times):.3g})"


def print_comparison(variants: dict[str, Variant], repeat_count: int) -> None:
    runs = run_alternately(variants, repeat_count)
    first_median = statistics.median(seconds for seconds, _ in next(iter(runs.values())))
    for name, measurements in runs.items():
        times = [seconds for seconds, _ in measurements]
        result = measurements[-1][1]
        counts = result["statistics"]
        work = counts["branch_count"] + counts["swept_term_count"]
        print(
            f"{name}: {format_seconds(measurements)} s, "
            f"{statistics.median(times) / first_median:.2f}x, {counts['peak_term_count']:.3g} terms, "
            f"{counts['peak_memory_bytes'] / 1e6:.0f} MB, {counts['branch_count']:.3g} branches, "
            f"{statistics.median(times) / work * 1e9:.2f} ns per branch or swept term, "
            f"digest {result['points'][0]['operator_digest'][:8]}",
            flush=True,
        )


def start_cluster(worker_count: int) -> AbstractContextManager[LocalCluster]:
    """`worker_count` workers share the processors. A single one gets a partner that holds checkpoint copies."""
    thread_count = max(PROCESSOR_COUNT // worker_count, 1)
    return run_local_cluster(DEFAULT_BINARY, f"--workers={max(worker_count, 2)}", f"--threads={thread_count}")


def make_cluster_variant(directory: Path, job: Json, cluster: LocalCluster, worker_count: int) -> Variant:
    command = ("submit", "--wait", "--json", "--quiet", "--cluster", str(cluster.config_path))
    return make_variant(directory, job | {"resources": {"workers": worker_count}}, *command)


def compare_instruction_sets(directory: Path, repeat_count: int) -> None:
    # paulimesh falls back to a lower set that the processor has, which would be reported under the wrong name.
    flags = Path("/proc/cpuinfo").read_text().split()
    required_flags = {"avx512": "avx512_vbmi2", "avx2": "avx2", "baseline": "sse2"}
    names = [name for name, flag in required_flags.items() if flag in flags]
    job = build_job("hubbard", 2e-5)
    print_comparison({name: make_variant(directory, job, instruction_set=name) for name in names}, repeat_count)


def compare_features(directory: Path, repeat_count: int) -> None:
    """Print a Markdown table of seconds. All paths must give the same points."""
    print("| job | terms | run | one worker | four workers |\n|---|---|---|---|---|")
    with start_cluster(1) as first_cluster, start_cluster(4) as second_cluster:
        for is_small in (True, False):
            for name, job in build_feature_jobs(is_small).items():
                variants = {
                    "run": make_variant(directory, job),
                    "one": make_cluster_variant(directory, job, first_cluster, 1),
                    "four": make_cluster_variant(directory, job, second_cluster, 4),
                }
                runs = run_alternately(variants, repeat_count).values()
                first, *others = (result for path_runs in runs for _, result in path_runs)
                if any(result["points"] != first["points"] for result in others):
                    sys.exit(f"{name}: points differ between runs")
                cells = [f"`{name}`", f"{first['statistics']['peak_term_count']:.2g}", *map(format_seconds, runs)]
                print("| " + " | ".join(cells) + " |", flush=True)


def compare_long_job(directory: Path, repeat_count: int) -> None:
    """The job takes over two minutes on 32 processors, so that a worker saves default checkpoints. It needs 15 GB."""
    job = build_hubbard(320, time_step=0.00625) | {"truncation": {"cutoff": 1.2e-6}}
    with start_cluster(1) as cluster:
        variants = {"run": make_variant(directory, job), "one worker": make_cluster_variant(directory, job, cluster, 1)}
        print_comparison(variants, repeat_count)
        logs = "".join(Path(process["log_file"]).read_text() for process in cluster.read_config()["processes"])
        print(f"{logs.count('checkpoint_committed')} checkpoints in {repeat_count} runs")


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


def compare_memory_limit(directory: Path, repeat_count: int) -> None:
    for name in QUENCH_NAMES:
        job = build_job(name)
        run_unlimited = make_variant(directory, job)
        limit = LIMITED_BYTES_PER_STORED_TERM * run_unlimited()[1]["statistics"]["peak_stored_term_count"]
        run_limited = make_variant(directory, job, "run", "--quiet", f"--memory={limit}")
        try:
            print_comparison({name: run_unlimited, f"{name} in {limit / 1e6:.0f} MB": run_limited}, repeat_count)
        except subprocess.CalledProcessError as error:
            print(f"{name} in {limit / 1e6:.0f} MB: exit code {error.returncode}", flush=True)


def compare_cutoff_list(directory: Path, repeat_count: int) -> None:
    for name in (*QUENCH_NAMES, "floquet"):
        job = build_job(name)
        cutoffs = [factor * job["truncation"]["cutoff"] for factor in (4, 2, 1)]
        variants = {
            name: make_variant(directory, job),
            f"{name}, three cutoffs": make_variant(directory, job | {"truncation": {"cutoff": cutoffs}}),
        }
        print_comparison(variants, repeat_count)


def compare_workers(directory: Path, repeat_count: int) -> None:
    for name in QUENCH_NAMES:
        job = build_job(name)

        def run_on_new_cluster(job: Json = job) -> tuple[float, Json]:
            """A cluster would reuse its result of an identical job."""
            with start_cluster(4) as cluster:
                return make_cluster_variant(directory, job, cluster, 4)()

        variants = {name: make_variant(directory, job), f"{name}, four workers": run_on_new_cluster}
        print_comparison(variants, repeat_count)


COMPARISONS = {
    "memory_limit": compare_memory_limit,
    "cutoff_list": compare_cutoff_list,
    "workers": compare_workers,
    "instruction_sets": compare_instruction_sets,
    "features": compare_features,
    "long_job": compare_long_job,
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
