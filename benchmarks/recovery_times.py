"""Measures the seconds from a fault until a spread job advances again, for several binaries in turn. Needs root.

Each machine has its own network namespace. A light user submits a small job three times a second meanwhile.

    PYTHONPATH=tests/faults python3 benchmarks/recovery_times.py BINARY...
"""

import contextlib
import importlib
import json
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

helpers: Any = importlib.import_module("cluster_helpers")

REPEAT_COUNT = 3
MACHINE_COUNT = 5
TIMEOUT_SECONDS = 60
SUBMISSION_INTERVAL_SECONDS = 1 / 3
# "Both leaders" includes etcd's Raft leader. The kinds alternate, since a leader omits a worker that keeps failing.
FAULTS = (
    "worker killed",
    "leader killed",
    "worker paused",
    "leader cut off",
    "worker cut off",
    "both leaders killed",
    "data port cut off",
    "both leaders cut off",
)


def build_chain_job(qubit_count: int, repeat: int, angle: float, **fields: Any) -> dict[str, Any]:
    layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": angle + 0.03 * (qubit + index)}
            for qubit in range(parity, qubit_count - 1, 2)
            for index, letter in enumerate("XYZ")
        ]
        for parity in (0, 1)
    ]
    layers.append([{"pauli": f"{'XZ'[qubit % 2]}{qubit}", "angle": 0.4} for qubit in range(qubit_count)])
    return {
        "qubits": qubit_count,
        "circuit": {"layers": layers, "repeat": repeat},
        "observable": [{"pauli": "Z2", "coefficient": 1}],
        "initial_states": ["0" * qubit_count],
        "truncation": {"cutoff": 1e-7},
        **fields,
    }


def call_route(cluster: Any, names: list[str], method: str, path: str, body: Any = None) -> Any:
    """Try the coordinators of `names` in turn, with 3 s for each request, until one serves it."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        for name in names:
            status, text = cluster.send_request(method, path, body, name=name, timeout_seconds=3)
            if status in (200, 201):
                return json.loads(text)
        time.sleep(0.2)
    raise TimeoutError(f"{method} {path}")


def time_small_job(cluster: Any, names: list[str]) -> float:
    start_time = time.monotonic()
    job = build_chain_job(4, 2, 0.1 + start_time % 0.1)
    status = call_route(cluster, names, "POST", f"/v1/jobs?request_id={start_time}", job)
    while status["state"] != "succeeded":
        status = call_route(cluster, names, "GET", f"/v1/jobs/{status['id']}?wait=2")
    return time.monotonic() - start_time


@contextlib.contextmanager
def run_light_user(cluster: Any, names: list[str]) -> Iterator[list[Future[float]]]:
    latencies: list[Future[float]] = []
    is_stopped = threading.Event()

    def submit_jobs() -> None:
        while not is_stopped.wait(SUBMISSION_INTERVAL_SECONDS):
            latencies.append(executor.submit(time_small_job, cluster, names))

    with ThreadPoolExecutor(64) as executor:
        submission = executor.submit(submit_jobs)
        try:
            yield latencies
        finally:
            is_stopped.set()
            submission.result()


def inject_fault(cluster: Any, fault: str, victim: str) -> None:
    if fault.endswith("killed"):
        cluster.send_signal(victim, signal.SIGKILL)
    elif fault.endswith("paused"):
        cluster.send_signal(victim, signal.SIGSTOP, "worker")
    else:
        port = 7701 if fault.startswith("data port") else None
        for name in set(cluster.names) - {victim}:
            cluster.cut_link(victim, name, port)
            cluster.cut_link(name, victim, port)


def try_transfer_raft_leadership(cluster: Any, name: str) -> bool:
    """A transfer hangs while a member is still catching up after the previous fault."""
    with contextlib.suppress(OSError):
        responses = {other: cluster.call_etcd(other, "kv/range", {"key": "cQ=="}) for other in cluster.names[:3]}
        if all("header" in response for response in responses.values()) and (leader := cluster.find_etcd_leader()):
            request = {"targetID": responses[name]["header"]["member_id"]}
            cluster.call_etcd(leader, "maintenance/transfer-leadership", request)
            return bool(cluster.find_etcd_leader() == name)
    return False


def measure_fault(cluster: Any, fault: str) -> tuple[float, float]:
    """Return the seconds until the job advances, and the light user's longest wait."""
    assert helpers.wait_until(
        lambda: (
            cluster.is_healthy() and {w["state"] for w in cluster.call_api("GET", "/v1/cluster")["workers"]} == {"up"}
        ),
        200,
    )
    leader = helpers.wait_until(cluster.find_leader, TIMEOUT_SECONDS)
    victim = leader if "leader" in fault else cluster.names[-1]
    names = [name for name in cluster.names[:3] if name != victim]
    raft_leader = victim if fault.startswith("both") else names[0]
    assert helpers.wait_until(lambda: try_transfer_raft_leadership(cluster, raft_leader), TIMEOUT_SECONDS)
    job = build_chain_job(7, 100_000, 0.1, checkpoint={"interval_seconds": 2}, resources={"workers": MACHINE_COUNT})
    path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", job)["id"]
    assert helpers.wait_until(lambda: call_route(cluster, names, "GET", path)["saved_layer"], TIMEOUT_SECONDS)
    layers = []

    def has_advanced() -> bool:
        status = call_route(cluster, names, "GET", path)
        if status["recovery_count"] > 0 and status["workers"] and victim not in status["workers"]:
            layers.append(status["layer"])
        return len(set(layers)) > 1 and layers[-1] > min(*layers, status["saved_layer"]) and layers[-1] != layers[-2]

    with run_light_user(cluster, names) as latencies:
        time.sleep(1)
        start_time = time.monotonic()
        inject_fault(cluster, fault, victim)
        assert helpers.wait_until(has_advanced, TIMEOUT_SECONDS, 0.05)
        seconds = time.monotonic() - start_time
    call_route(cluster, names, "POST", path + "/cancel")
    cluster.heal_links()
    cluster.send_signal(victim, signal.SIGCONT)
    if fault.endswith("killed"):
        cluster.kill_machine(victim)
        cluster.start_machine(victim)
    wait_seconds = max(latency.result() for latency in latencies)
    print(f"{cluster.binary}, {fault}: {seconds:.1f} s; longest wait {wait_seconds:.1f} s", flush=True)
    return seconds, wait_seconds


def measure_binary(binary: str) -> dict[str, tuple[float, float]]:
    with tempfile.TemporaryDirectory() as directory:
        helpers.run_shell(f"mount -t tmpfs none {directory}")
        cluster = helpers.NamespaceCluster(binary, f"{directory}/cluster", MACHINE_COUNT, threads=2, disk_mib=500)
        try:
            return {fault: measure_fault(cluster, fault) for fault in FAULTS}
        finally:
            for name in cluster.names:
                cluster.kill_machine(name)
                helpers.run_shell(f"ip link del v{name}; ip netns del {name}")
            helpers.run_shell(f"umount --recursive --lazy {directory}")


def main() -> None:
    helpers.enter_namespaces()
    results: dict[str, list[dict[str, tuple[float, float]]]] = {binary: [] for binary in sys.argv[1:]}
    for _ in range(REPEAT_COUNT):
        for binary, runs in results.items():
            runs.append(measure_binary(binary))
    for fault in FAULTS:
        for binary, runs in results.items():
            seconds, waits = zip(*(run[fault] for run in runs), strict=True)
            print(f"{fault:22}{min(seconds):5.1f} to {max(seconds):4.1f} s; longest wait {max(waits):4.1f} s; {binary}")


if __name__ == "__main__":
    main()
