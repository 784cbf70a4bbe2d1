"""Measures the control plane on a local cluster with TLS.

    python3 -m benchmarks.control_plane --stages history takeover load

The stages run in the given order. `history` runs finished jobs on three real workers. The load comes from model
workers, which speak the control protocol and compute nothing. With --directory, later runs can reuse a history.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import re
import resource
import signal
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from benchmarks.control_clients import ApiConnection, run_model_workers
from benchmarks.local_cluster import LocalCluster, run_local_cluster

MODEL_WORKER_PROCESS_COUNT = 4
SUBMITTER_COUNT = 32
POLL_INTERVAL_SECONDS = 0.2
ARCHIVE_THRESHOLD_BYTES = 16 << 20
STAGES = ("sweep", "history", "takeover", "load")


def make_job(index: int) -> dict[str, Any]:
    """Returns a job of a few microseconds whose result has 40 values."""
    layers = [[{"pauli": "X0 X1", "angle": 0.1 + index * 1e-6}], [{"pauli": "Z0 Y1", "angle": 0.3}]]
    return {
        "qubits": 2,
        "circuit": {"layers": layers, "repeat": 40},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": ["00"],
        "truncation": {"cutoff": 0},
    }


def format_latencies(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    median, tail, maximum = (1e3 * ordered[int(fraction * (len(ordered) - 1))] for fraction in (0.5, 0.99, 1))
    return f"median {median:.1f} ms, p99 {tail:.1f} ms, max {maximum:.0f} ms, n={len(ordered)}"


def read_usage(pid: int) -> tuple[float, int]:
    """Returns the process's CPU seconds and resident MiB."""
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(
        fields[21]
    ) * resource.getpagesize() >> 20


async def run_job(api: ApiConnection, job: dict[str, Any]) -> str:
    job_id = (await api.fetch_json("POST", f"/v1/jobs?user=user{random.randrange(40)}", job))["id"]
    state = (await api.fetch_json("GET", f"/v1/jobs/{job_id}/result?wait=60"))["state"]
    if state != "succeeded":
        raise RuntimeError(f"job {job_id} is {state}")
    return str(job_id)


async def time_small_jobs(api: ApiConnection) -> None:
    seconds = []
    for index in range(200):
        start = time.monotonic()
        await run_job(api, make_job(index))
        seconds.append(time.monotonic() - start)
    print(f"submit to result: {format_latencies(seconds)}")


async def read_leader_gauge(config: dict[str, Any], name: str) -> float:
    texts = [
        await ApiConnection(config | {"coordinators": [url]}).send_request("GET", "/metrics")
        for url in config["coordinators"]
    ]
    return float(re.findall(f"^paulimesh_{name} (.*)$", b"".join(texts).decode(), re.MULTILINE)[0])


async def wait_for_workers(api: ApiConnection, worker_count: int) -> None:
    while (
        sum(worker["state"] == "up" for worker in (await api.fetch_json("GET", "/v1/cluster"))["workers"])
        != worker_count
    ):
        await asyncio.sleep(0.2)


async def measure_sweep(config: dict[str, Any]) -> None:
    api = ApiConnection(config)
    job = make_job(0) | {"parameters": [{"angle": index / 1000} for index in range(1000)]}
    job["circuit"] = {"layers": [[{"pauli": "X0 X1", "parameter": "angle"}]]}
    seconds = []
    for _ in range(5):
        start = time.monotonic()
        await run_job(api, job)
        seconds.append(time.monotonic() - start)
    print(f"sweep of 1,000 points: {format_latencies(seconds)}")


async def create_history(config: dict[str, Any], job_count: int) -> None:
    indices = iter(range(job_count))

    async def submit_jobs() -> None:
        connection = ApiConnection(config)
        for index in indices:
            await run_job(connection, make_job(index))

    start = time.monotonic()
    await asyncio.gather(*(submit_jobs() for _ in range(SUBMITTER_COUNT)))
    print(f"{job_count} jobs in {time.monotonic() - start:.0f} s", end="", flush=True)
    while await read_leader_gauge(config, "etcd_blob_bytes") > ARCHIVE_THRESHOLD_BYTES:
        await asyncio.sleep(1)
    print(f", archived after {time.monotonic() - start:.0f} s")


async def measure_takeover(cluster: LocalCluster) -> None:
    config = cluster.read_config()
    api = ApiConnection(config)
    await api.fetch_json("GET", "/v1/jobs")
    await time_small_jobs(api)
    job_id = await run_job(api, make_job(0))
    result = await api.fetch_json("GET", f"/v1/jobs/{job_id}/result")
    overview = await api.fetch_json("GET", "/v1/cluster")
    etcd_status = await ApiConnection(config, "etcd_endpoints").fetch_json("POST", "/v3/maintenance/status", {})
    leader_pid = cluster.read_pids()[overview["leader"]]
    print(
        f"{await read_leader_gauge(config, 'stored_jobs'):.0f} jobs; "
        f"etcd: {int(etcd_status['dbSize']) >> 20} MiB, {int(etcd_status['dbSizeInUse']) >> 20} MiB in use; "
        f"files: {sum(worker['file_count'] for worker in overview['workers'])}; leader: {read_usage(leader_pid)[1]} MiB"
    )
    os.kill(leader_pid, signal.SIGKILL)
    start = time.monotonic()
    await run_job(api, make_job(0))
    print(f"leader killed: next job done after {time.monotonic() - start:.1f} s", end="")
    if await api.fetch_json("GET", f"/v1/jobs/{job_id}/result") != result:
        raise RuntimeError(f"the result of job {job_id} has changed")
    await api.fetch_json("GET", "/v1/jobs")
    print(f", all jobs listed after {time.monotonic() - start:.1f} s")
    cluster.start_processes()


async def run_client(
    config: dict[str, Any],
    job_count: int,
    barrier: asyncio.Barrier,
    options: argparse.Namespace,
    user: str,
    latencies: dict[str, list[float]],
) -> None:
    token = (await ApiConnection(config).fetch_json("POST", "/v1/tokens", {"user": user}))["token"]
    api = ApiConnection(config | {"token": token})
    job_ids = [(await api.fetch_json("POST", "/v1/jobs", make_job(index)))["id"] for index in range(job_count)]
    await barrier.wait()
    end = time.monotonic() + options.seconds
    while time.monotonic() < end:
        await asyncio.sleep(random.uniform(0, 2 * POLL_INTERVAL_SECONDS))
        requests = {
            "status": ("GET", f"/v1/jobs/{random.choice(job_ids)}", None),
            "list": ("GET", "/v1/jobs", None),
            "submit": ("POST", "/v1/jobs", make_job(0)),
            "cluster": ("GET", "/v1/cluster", None),
            "health": ("GET", "/v1/health", None),  # Takes no lock, so it shows the noise of the machine.
        }
        kind = random.choices(list(requests), [50, 20, 10, 5, 15])[0]
        start = time.monotonic()
        await api.send_request(*requests[kind])
        latencies[kind].append(time.monotonic() - start)


async def measure_load(cluster: LocalCluster, options: argparse.Namespace) -> None:
    config = cluster.read_config()
    api = ApiConnection(config)
    await wait_for_workers(api, options.workers)
    latencies: dict[str, list[float]] = defaultdict(list)
    barrier = asyncio.Barrier(options.clients + 1)
    job_count = (options.workers + options.queued_jobs) // options.clients
    clients = asyncio.gather(
        *(
            run_client(config, job_count, barrier, options, f"user{index}", latencies)
            for index in range(options.clients)
        )
    )
    await barrier.wait()
    before = await api.fetch_json("GET", "/v1/cluster")
    leader_pid = cluster.read_pids()[before["leader"]]
    cpu_seconds = read_usage(leader_pid)[0]
    await clients
    after = await api.fetch_json("GET", "/v1/cluster")
    print(f"jobs: {before['job_counts']} to {after['job_counts']}; leader: {before['leader']} to {after['leader']}")
    final_cpu_seconds, resident_size = read_usage(leader_pid)
    print(f"leader: {(final_cpu_seconds - cpu_seconds) / options.seconds:.2f} cores, {resident_size} MiB")
    for kind, seconds in sorted(latencies.items()):
        print(f"{kind}: {format_latencies(seconds)}")
    del latencies["health"]
    print(f"all but health: {format_latencies([value for seconds in latencies.values() for value in seconds])}")


async def remove_load(config: dict[str, Any], worker_names: list[str]) -> None:
    """Cancels the active jobs and forgets the model workers."""
    api = ApiConnection(config)
    await wait_for_workers(api, 0)
    requests = [("DELETE", f"/v1/workers/{name}") for name in worker_names]
    for state in ("queued", "running", "paused"):
        jobs = (await api.fetch_json("GET", f"/v1/jobs?state={state}&limit=5000"))["jobs"]
        requests += [("POST", f"/v1/jobs/{job['id']}/cancel") for job in jobs]

    async def send_requests() -> None:
        connection = ApiConnection(config)
        while requests:
            await connection.send_request(*requests.pop())

    await asyncio.gather(*(send_requests() for _ in range(SUBMITTER_COUNT)))


def run_load(cluster: LocalCluster, options: argparse.Namespace) -> None:
    config = cluster.read_config()
    for pid in cluster.read_pids("worker").values():
        os.kill(pid, signal.SIGTERM)
    names = [f"model-{index}" for index in range(options.workers)]
    with multiprocessing.Pool(MODEL_WORKER_PROCESS_COUNT) as pool:
        for index in range(MODEL_WORKER_PROCESS_COUNT):
            pool.apply_async(
                run_model_workers, (config, names[index::MODEL_WORKER_PROCESS_COUNT]), error_callback=print
            )
        asyncio.run(measure_load(cluster, options))
    asyncio.run(remove_load(config, names))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stages", nargs="+", choices=STAGES, default=STAGES)
    parser.add_argument("--directory", type=Path, help="keeps the cluster's data")
    parser.add_argument("--binary", default=os.environ.get("PAULIMESH_BINARY", "build/bin/paulimesh"))
    parser.add_argument("--finished-jobs", type=int, default=110_000)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--queued-jobs", type=int, default=3000)
    parser.add_argument("--clients", type=int, default=40)
    parser.add_argument("--seconds", type=float, default=30, help="duration of the load")
    options = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with run_local_cluster(options.binary, "--threads=2", "--memory=1GiB", directory=options.directory) as cluster:
        for stage in options.stages:
            cluster.start_processes()
            if stage == "sweep":
                asyncio.run(measure_sweep(cluster.read_config()))
            elif stage == "history":
                asyncio.run(create_history(cluster.read_config(), options.finished_jobs))
            elif stage == "takeover":
                asyncio.run(measure_takeover(cluster))
            else:
                run_load(cluster, options)


if __name__ == "__main__":
    main()
