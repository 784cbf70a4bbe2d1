"""Runs one long job under seeded faults, beside a stream of small jobs, on a local cluster.

    python3 -m benchmarks.soak --seconds 1800 --seed 0

The job's steps are chosen so that it takes about `--seconds` without faults. It first runs undisturbed. The command
fails unless all `points` equal the undisturbed ones, and memory and disk use stay flat.
"""

import argparse
import asyncio
import contextlib
import itertools
import math
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.control_clients import ApiConnection
from benchmarks.control_plane import format_latencies, make_job, read_usage
from benchmarks.local_cluster import LocalCluster, run_local_cluster

FAULT_WEIGHTS = {
    ("kill", "worker"): 4,
    ("pause", "worker"): 3,
    ("erase", "worker"): 1,
    ("kill", "leader"): 2,
    ("pause", "leader"): 1,
    ("kill", "etcd"): 1,
}
MAX_FAULT_SECONDS = 8
CALIBRATION_SECONDS = 10
MAX_STEP_COUNT = 1_000_000
SMALL_JOB_VARIANT_COUNT = 20
SMALL_JOB_INTERVAL_SECONDS = 0.3
SAMPLE_INTERVAL_SECONDS = 1
# The medians of the last third of the run may exceed those of the second by this factor, and by a constant for the
# allocators and the preallocated logs of etcd.
MAX_GROWTH_FACTOR = 1.15
GROWTH_MARGINS_MIB = {"worker": 16, "coordinator": 16, "etcd": 64}


def make_long_job(options: argparse.Namespace, step_count: int) -> Json:
    """Returns a disordered spin chain. Its operator saturates after a few steps, so the job's own size is constant."""
    generator = random.Random(options.seed)
    qubit_count = options.qubits
    layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": generator.uniform(0.1, 0.4)}
            for qubit in range(parity, qubit_count - 1, 2)
            for letter in "XYZ"
        ]
        for parity in (0, 1)
    ]
    fields = [
        {"pauli": f"{'XZ'[qubit % 2]}{qubit}", "angle": generator.uniform(0.2, 0.5)} for qubit in range(qubit_count)
    ]
    return {
        "qubits": qubit_count,
        "circuit": {"layers": [*layers, fields], "repeat": step_count},
        "observable": [{"pauli": f"Z{qubit_count // 2}", "coefficient": 1}],
        "initial_states": ["0" * qubit_count],
        "truncation": {"cutoff": 1e-9},
        "resources": {"workers": options.workers - 1},
    }


async def call_api(config: Json, method: str, target: str, body: object = None) -> Json:
    """Repeats the request on another coordinator if one is paused."""
    while True:
        with contextlib.suppress(TimeoutError), contextlib.closing(ApiConnection(config)) as api:
            document: Json = await asyncio.wait_for(api.fetch_json(method, target, body), 4)
            return document


async def submit_job(config: Json, user: str, job: Json) -> str:
    status = await call_api(config, "POST", f"/v1/jobs?user={user}&request_id={os.urandom(8).hex()}", job)
    return f"/v1/jobs/{status['id']}"


async def take_points(config: Json, job_path: str) -> object:
    """Returns the job's `points` once it has succeeded, and deletes the job."""
    while (status := await call_api(config, "GET", f"{job_path}?wait=2"))["state"] in ("queued", "running", "paused"):
        pass
    if status["state"] != "succeeded":
        raise RuntimeError(f"{job_path} is {status['state']}: {status['message']}")
    points = (await call_api(config, "GET", f"{job_path}/result"))["points"]
    try:
        await call_api(config, "DELETE", job_path)
    except RuntimeError as error:
        if "status 404" not in str(error):  # The response to the first request may have been lost.
            raise
    return points


async def choose_step_count(config: Json, options: argparse.Namespace) -> int:
    job_path = await submit_job(config, "heavy", make_long_job(options, MAX_STEP_COUNT))
    while (status := await call_api(config, "GET", f"{job_path}?wait=1"))["term_count"] < 0.9 * 4**options.qubits:
        if status["state"] not in ("queued", "running"):
            raise RuntimeError(f"the long job is {status['state']}: {status['message']}")
    await asyncio.sleep(CALIBRATION_SECONDS)
    layer_count = (await call_api(config, "POST", f"{job_path}/cancel"))["layer"] - status["layer"]
    total_layer_count: float = status["layer"] + layer_count * options.seconds / CALIBRATION_SECONDS
    return math.ceil(total_layer_count / 3)  # A step has three layers.


async def stream_small_jobs(config: Json, expected_points: list[object], latencies: list[float]) -> None:
    for index in itertools.cycle(range(len(expected_points))):
        start = time.monotonic()
        if await take_points(config, await submit_job(config, "light", make_job(index))) != expected_points[index]:
            raise RuntimeError(f"the points of small job {index} differ from the undisturbed ones")
        latencies.append(time.monotonic() - start)
        await asyncio.sleep(SMALL_JOB_INTERVAL_SECONDS)


def is_process_alive(pid: int) -> bool:
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return "State:\tZ" not in status or "Threads:\t1\n" not in status


async def inject_faults(cluster: LocalCluster, options: argparse.Namespace, fault_counts: Counter[str]) -> None:
    """Only one process fails at a time, and a disk is erased only while every file has all of its copies."""
    config, generator = cluster.read_config(), random.Random(options.seed)
    while True:
        await asyncio.sleep(options.fault_interval * generator.uniform(0.5, 1.5))
        action, role = generator.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))[0]
        overview = await call_api(config, "GET", "/v1/cluster")
        while action == "erase" and overview["under_replicated_job_count"] != 0:
            await asyncio.sleep(1)
            overview = await call_api(config, "GET", "/v1/cluster")
        name = overview["leader"] if role == "leader" else generator.choice(sorted(cluster.read_pids(role)))
        pid = cluster.read_pids()[name]
        fault_counts[f"{action} {role}"] += 1
        os.kill(pid, signal.SIGSTOP if action == "pause" else signal.SIGKILL)
        try:
            await asyncio.sleep(generator.uniform(0, MAX_FAULT_SECONDS))
        finally:
            if action == "pause":
                os.kill(pid, signal.SIGCONT)
        while action != "pause" and is_process_alive(pid):
            await asyncio.sleep(0.1)
        if action == "erase":
            shutil.rmtree(cluster.directory / name)
        await asyncio.to_thread(cluster.start_processes)


def measure_disk_mib(directory: Path) -> float:
    # du reports the files that vanish meanwhile as errors.
    output = subprocess.run(["du", "-sk", directory], capture_output=True, text=True, check=False).stdout
    return int(output.split()[0]) / 1024 if output else 0


async def sample_usage(cluster: LocalCluster, samples: dict[tuple[str, str], list[float]]) -> None:
    """Records the resident memory of each role's largest process, and the disk use of all of its processes."""
    while True:
        for role in GROWTH_MARGINS_MIB:
            pids = cluster.read_pids(role)
            resident_sizes = [0]
            for pid in pids.values():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    resident_sizes.append(read_usage(pid)[1])
            samples[role, "memory"].append(max(resident_sizes))
            if role != "coordinator":
                samples[role, "disk"].append(sum(measure_disk_mib(cluster.directory / name) for name in pids))
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)


def report_growth(samples: dict[tuple[str, str], list[float]]) -> bool:
    """Returns whether every series is flat."""
    is_flat = True
    for (role, resource), values in samples.items():
        count = len(values) // 3
        medians = [statistics.median(values[index * count : (index + 1) * count]) for index in range(3)]
        has_grown = medians[2] > MAX_GROWTH_FACTOR * medians[1] + GROWTH_MARGINS_MIB[role]
        is_flat &= not has_grown
        text = ", ".join(f"{median:.0f}" for median in medians)
        print(f"{role} {resource}: medians {text} MiB by third, max {max(values):.0f}{' (grows)' if has_grown else ''}")
    return is_flat


async def run_soak(cluster: LocalCluster, options: argparse.Namespace) -> bool:
    config = cluster.read_config()
    job = make_long_job(options, await choose_step_count(config, options))
    small_points = [
        await take_points(config, await submit_job(config, "light", make_job(index)))
        for index in range(SMALL_JOB_VARIANT_COUNT)
    ]
    start = time.monotonic()
    expected_points = await take_points(config, await submit_job(config, "heavy", job))
    print(f"undisturbed: {job['circuit']['repeat']} steps in {time.monotonic() - start:.0f} s", flush=True)

    latencies: list[float] = []
    fault_counts: Counter[str] = Counter()
    samples: dict[tuple[str, str], list[float]] = defaultdict(list)
    start = time.monotonic()
    async with asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(stream_small_jobs(config, small_points, latencies)),
            group.create_task(inject_faults(cluster, options, fault_counts)),
            group.create_task(sample_usage(cluster, samples)),
        ]
        async with asyncio.timeout(options.timeout_factor * options.seconds):
            points = await take_points(config, await submit_job(config, "heavy", job))
        for task in tasks:
            task.cancel()
    print(f"disturbed: {time.monotonic() - start:.0f} s, with {dict(fault_counts)}")
    print(f"points: {'equal' if points == expected_points else 'DIFFERENT'}")
    print(f"small jobs, with their deletion: {format_latencies(latencies)}")
    return report_growth(samples) and points == expected_points


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default=os.environ.get("PAULIMESH_BINARY", "build/bin/paulimesh"))
    parser.add_argument("--seconds", type=float, default=1800, help="duration of the undisturbed job")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=4, help="the long job uses all but one")
    parser.add_argument("--threads", type=int, default=1, help="of each worker")
    parser.add_argument("--qubits", type=int, default=10, help="the operator has about 4**QUBITS terms")
    parser.add_argument("--fault-interval", type=float, default=30, help="mean seconds between two faults")
    parser.add_argument("--timeout-factor", type=float, default=10, help="the disturbed job's limit, over --seconds")
    options = parser.parse_args()
    cluster_options = f"--workers={options.workers}", f"--threads={options.threads}", "--memory=1GiB"
    with run_local_cluster(options.binary, *cluster_options) as cluster:
        has_passed = asyncio.run(run_soak(cluster, options))
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
