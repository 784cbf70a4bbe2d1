"""Time every feature through `run`, `submit` and Python, on a small and a large input drawn from a seed."""

import argparse
import contextlib
import json
import os
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import paulimesh
from benchmarks.circuits import Json
from benchmarks.feature_catalog import FeatureCatalog, FeatureJob
from benchmarks.local_cluster import LocalCluster, run_local_cluster
from benchmarks.measurement import DEFAULT_BINARY, print_row

INTERFACES = ("run", "submit", "python")


@dataclass(frozen=True)
class Timing:
    seconds: float
    processor_seconds: float  # Of this process's children, so without a cluster's.


def measure_call(action: Callable[[], object]) -> Timing:
    start_usage, start_time = resource.getrusage(resource.RUSAGE_CHILDREN), time.perf_counter()
    action()
    seconds, usage = time.perf_counter() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
    return Timing(seconds, usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime)


class FeatureTimer:
    """Runs one job through each interface, and checks that all give the same points."""

    def __init__(self, feature: FeatureJob, binary: Path, thread_count: int, directory: Path) -> None:
        self._feature = feature
        self._binary = binary
        self._thread_count = thread_count
        self._job_path = directory / "job.json"
        keeps_operator = {"checkpoint": {"keep_operator": True}} if feature.export_format else {}
        self._job_path.write_text(json.dumps(feature.job | keeps_operator))
        self.result: Json = {}

    def _run_job(self, *arguments: str) -> None:
        result = json.loads(subprocess.check_output([self._binary, *arguments, self._job_path, "--json", "--quiet"]))
        if self.result and result["points"] != self.result["points"]:
            raise RuntimeError(f"`{arguments[0]}` gives other points than the job's previous run")
        self.result = result

    def _export_operator(self, *arguments: str) -> None:
        options = [] if self._feature.export_format == "json" else [f"--format={self._feature.export_format}"]
        subprocess.run([self._binary, "export", *arguments, *options, "--quiet"], stdout=subprocess.DEVNULL, check=True)

    def run_locally(self) -> None:
        if self._feature.export_format:
            self._export_operator(str(self._job_path), f"--threads={self._thread_count}")
        else:
            self._run_job("run", f"--threads={self._thread_count}")

    def run_on_cluster(self, cluster: LocalCluster) -> None:
        self._run_job("submit", "--wait", f"--cluster={cluster.config_path}")
        if self._feature.export_format:
            self._export_operator(self.result["id"], f"--cluster={cluster.config_path}")

    def run_in_python(self) -> None:
        paulimesh.run(self._feature.job, threads=self._thread_count, progress=False)


def time_feature(
    timer: FeatureTimer, interfaces: list[str], cluster: LocalCluster | None, repeat_count: int
) -> dict[str, list[Timing]]:
    """Return the timings of each interface. They take turns."""
    actions: dict[str, Callable[[], object]] = {"run": timer.run_locally}
    if cluster is not None:
        actions["submit"] = lambda: timer.run_on_cluster(cluster)
    if "python" in interfaces:
        actions["python"] = timer.run_in_python
    timings: dict[str, list[Timing]] = {name: [] for name in actions}
    for _ in range(repeat_count):
        for name, action in actions.items():
            timings[name].append(measure_call(action))
    return timings


def format_wall_time(timings: list[Timing] | None) -> str:
    return f"{statistics.median(timing.seconds for timing in timings):.3g}" if timings else ""


def print_table(jobs: dict[str, FeatureJob], arguments: argparse.Namespace, cluster: LocalCluster | None) -> None:
    """The last two columns have the processor time for each peak term and stored term, over the reference's."""
    header = ["feature", *(f"{name}, s" for name in INTERFACES), "processor s", "terms", "ratio", "ratio, stored"]
    print_row(header)
    print_row(["---"] * len(header))
    names = set(arguments.features or jobs)
    names |= {jobs[name].reference_name for name in names}
    term_counts: dict[str, list[int]] = {}
    rates: dict[str, list[float]] = {}
    for name, feature in jobs.items():
        if name not in names:
            continue
        with tempfile.TemporaryDirectory() as directory:
            timer = FeatureTimer(feature, arguments.binary, arguments.threads, Path(directory))
            # Python has no export.
            interfaces = [] if feature.export_format else arguments.interfaces
            timings = time_feature(timer, interfaces, cluster, arguments.repeats)
        reference_name = feature.reference_name
        if feature.export_format and reference_name:
            term_counts[name] = term_counts[reference_name]
        else:
            term_counts[name] = [
                timer.result["statistics"][key] for key in ("peak_term_count", "peak_stored_term_count")
            ]
        processor_seconds = statistics.median(timing.processor_seconds for timing in timings["run"])
        rates[name] = [processor_seconds / count for count in term_counts[name]]
        ratios = [
            f"{rates[name][index] / rates[reference_name][index]:.2f}" if reference_name else "" for index in (0, 1)
        ]
        wall_times = [format_wall_time(timings.get(interface)) for interface in INTERFACES]
        print_row([f"`{name}`", *wall_times, f"{processor_seconds:.3g}", f"{term_counts[name][0]:.2g}", *ratios])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("features", nargs="*", help="default: all; their references run too")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--sizes", nargs="+", choices=["small", "large"], default=["small", "large"])
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=INTERFACES, help="`run` is always timed")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    arguments = parser.parse_args()
    os.environ["PAULIMESH_BINARY"] = str(arguments.binary)
    catalogs = {size: FeatureCatalog(arguments.seed, is_small=size == "small").list_jobs() for size in arguments.sizes}
    if unknown_names := set(arguments.features) - set(catalogs[arguments.sizes[0]]):
        parser.error(f"unknown features {sorted(unknown_names)}; expected some of {list(catalogs[arguments.sizes[0]])}")
    with contextlib.ExitStack() as stack:
        options = ("--workers", "1", "--threads", str(arguments.threads), "--memory", "4GiB")
        has_cluster = "submit" in arguments.interfaces
        cluster = stack.enter_context(run_local_cluster(arguments.binary, *options)) if has_cluster else None
        for size, jobs in catalogs.items():
            print(f"\n{size.capitalize()} inputs, seed {arguments.seed}\n")
            print_table(jobs, arguments, cluster)


if __name__ == "__main__":
    main()
