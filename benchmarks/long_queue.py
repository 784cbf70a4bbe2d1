"""Measures many small jobs and a long queue on local clusters, for each binary in turn.

    python3 -m benchmarks.long_queue --binaries paulimesh-0.6.0 build/bin/paulimesh --repeats 3

`batch` sends small jobs through `submit --output-directory`. `queue` queues long sweeps of many users, and then times
another user's small jobs, and the first small job after the leader's process is killed.
"""

import argparse
import asyncio
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.control_clients import ApiConnection
from benchmarks.control_plane import SUBMITTER_COUNT, format_latencies, make_job, read_usage
from benchmarks.local_cluster import LocalCluster, run_local_cluster

EXAMPLE_PATH = Path(__file__).resolve().parents[1] / "examples/gradient_sweep.json"
USER_COUNT = 40
SWEEP_POINT_COUNT = 12
SWEEP_QUBIT_COUNT = 7
TIMED_JOB_COUNT = 15
ACTIVE_STATES = ("queued", "running", "paused")
STAGES = ("batch", "queue")


def make_sweep(index: int) -> Json:
    """Returns a sweep whose points take seconds each, with a saturated operator of 16,384 terms."""
    couplings = [
        {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": 0.2 + 0.01 * qubit}
        for qubit in range(SWEEP_QUBIT_COUNT - 1)
        for letter in "XZ"
    ]
    kicks = [{"pauli": f"{'XYZ'[qubit % 3]}{qubit}", "parameter": "angle"} for qubit in range(SWEEP_QUBIT_COUNT)]
    return {
        "qubits": SWEEP_QUBIT_COUNT,
        "circuit": {"layers": [couplings, kicks], "repeat": 2000},
        "observable": [{"pauli": "Z3", "coefficient": 1}],
        "initial_states": ["0" * SWEEP_QUBIT_COUNT],
        "truncation": {"cutoff": 1e-6},
        "parameters": [{"angle": 0.3 + 0.01 * point + 1e-7 * index} for point in range(SWEEP_POINT_COUNT)],
    }


def sum_processor_seconds(cluster: LocalCluster) -> dict[str, float]:
    return {
        role: sum(read_usage(pid)[0] for pid in cluster.read_pids(role).values())
        for role in ("etcd", "coordinator", "worker")
    }


def measure_batch(cluster: LocalCluster, job_count: int) -> None:
    example = json.loads(EXAMPLE_PATH.read_text())
    with tempfile.TemporaryDirectory() as directory:
        input_directory, output_directory = Path(directory, "jobs"), Path(directory, "results")
        input_directory.mkdir()
        for index in range(job_count):
            points = [point | {"gamma": point["gamma"] + 1e-6 * index} for point in example["parameters"]]
            (input_directory / f"{index:06}.json").write_text(json.dumps(example | {"parameters": points}))
        command = [cluster.binary, "submit", input_directory, "--output-directory", output_directory, "--quiet"]
        initial_seconds = sum_processor_seconds(cluster)
        start = time.monotonic()
        subprocess.run([*command, "--cluster", cluster.config_path], check=True)
        seconds = time.monotonic() - start
        states = [json.loads(path.read_text())["state"] for path in output_directory.iterdir()]
    if states != ["succeeded"] * job_count:
        raise RuntimeError(f"{states.count('succeeded')} of {job_count} jobs have succeeded")
    usage = ", ".join(
        f"{role} {value - initial_seconds[role]:.1f} s" for role, value in sum_processor_seconds(cluster).items()
    )
    print(f"{job_count} small jobs: {seconds:.1f} s; processor time: {usage}")


async def time_small_job(api: ApiConnection, index: int) -> float:
    start = time.monotonic()
    status = await api.fetch_json("POST", f"/v1/jobs?user=light&request_id={index}", make_job(index))
    while (state := (await api.fetch_json("GET", f"/v1/jobs/{status['id']}/result?wait=60"))["state"]) in ACTIVE_STATES:
        pass
    if state != "succeeded":
        raise RuntimeError(f"job {status['id']} is {state}")
    return time.monotonic() - start


async def measure_queue(cluster: LocalCluster, job_count: int) -> None:
    config = cluster.read_config()
    indices = iter(range(job_count))

    async def submit_sweeps() -> None:
        connection = ApiConnection(config)
        for index in indices:
            path = f"/v1/jobs?user=user{index % USER_COUNT}&request_id={index}"
            await connection.send_request("POST", path, make_sweep(index))

    start = time.monotonic()
    await asyncio.gather(*(submit_sweeps() for _ in range(SUBMITTER_COUNT)))
    print(f"{job_count} sweeps accepted in {time.monotonic() - start:.1f} s")
    api = ApiConnection(config)
    print(f"small job: {format_latencies([await time_small_job(api, index) for index in range(TIMED_JOB_COUNT)])}")
    overview = await api.fetch_json("GET", "/v1/cluster")
    leader_pid = cluster.read_pids()[overview["leader"]]
    print(f"jobs: {overview['job_counts']}; leader: {read_usage(leader_pid)[1]} MiB")
    os.kill(leader_pid, signal.SIGKILL)
    print(f"leader killed: next small job done after {await time_small_job(api, TIMED_JOB_COUNT):.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binaries", nargs="+", default=[os.environ.get("PAULIMESH_BINARY", "build/bin/paulimesh")])
    parser.add_argument("--stages", nargs="+", choices=STAGES, default=STAGES)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--workers", type=int, default=4, help="of one thread each")
    parser.add_argument("--small-jobs", type=int, default=3000)
    parser.add_argument("--sweeps", type=int, default=10_000)
    options = parser.parse_args()
    for _ in range(options.repeats):
        for stage in options.stages:
            for binary in options.binaries:
                print(f"{binary}:", flush=True)
                with run_local_cluster(
                    binary, f"--workers={options.workers}", "--threads=1", "--memory=1GiB"
                ) as cluster:
                    if stage == "batch":
                        measure_batch(cluster, options.small_jobs)
                    else:
                        asyncio.run(measure_queue(cluster, options.sweeps))


if __name__ == "__main__":
    main()
