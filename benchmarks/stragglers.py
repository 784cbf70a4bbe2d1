"""Time one job on a local cluster, alternately undisturbed and with slow or stalling workers."""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from itertools import pairwise

from benchmarks.circuits import Json
from benchmarks.job_monitor import read_events, run_client
from benchmarks.local_cluster import run_local_cluster
from benchmarks.workloads import WORKLOADS, build_job

STALL_SECONDS = 0.01
# The time that a job loses over the time that one worker is paused. It sets the rate of the first run's pauses.
INITIAL_LOSS_FACTOR = 5.0
THROTTLE_PERIOD_SECONDS = 0.01
SLOW_SPEED = 0.2


def pause_process(pid: int, seconds: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


@contextlib.contextmanager
def repeat_pauses(pids: list[int], seconds: float, get_gap_seconds: Callable[[], float]) -> Iterator[list[float]]:
    """Pause each process repeatedly, and yield a list that receives the duration of each pause."""
    stopping = threading.Event()
    durations: list[float] = []

    def pause_until_stopped(pid: int) -> None:
        while not stopping.wait(get_gap_seconds()):
            start = time.monotonic()
            pause_process(pid, seconds)
            durations.append(time.monotonic() - start)

    threads = [threading.Thread(target=pause_until_stopped, args=(pid,)) for pid in pids]
    for thread in threads:
        thread.start()
    try:
        yield durations
    finally:
        stopping.set()
        for thread in threads:
            thread.join()


def throttle_process(pid: int) -> contextlib.AbstractContextManager[list[float]]:
    pause_seconds = THROTTLE_PERIOD_SECONDS * (1 - SLOW_SPEED)
    return repeat_pauses([pid], pause_seconds, lambda: THROTTLE_PERIOD_SECONDS * SLOW_SPEED)


def run_command(*arguments: object, input_text: str | None = None) -> str:
    return subprocess.run(
        list(map(str, arguments)), input=input_text, capture_output=True, text=True, check=True
    ).stdout


@contextlib.contextmanager
def limit_bandwidth(port: int, megabits: int) -> Iterator[list[float]]:
    """Limit each direction of the loopback connections to `port`."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, field in enumerate(("sport", "dport"), start=1):
        commands.append(f"class add dev lo parent 1: classid 1:{index} htb rate {megabits}mbit quantum 65536")
        commands.append(f"filter add dev lo parent 1: protocol ip u32 match ip {field} {port} 0xffff flowid 1:{index}")
    run_command("tc", "-batch", "-", input_text="\n".join(commands))
    try:
        yield []
    finally:
        run_command("tc", "qdisc", "del", "dev", "lo", "root")


def summarize_layers(steps: list[Json], layer_count: int) -> Json:
    """Return quantiles of a step's milliseconds per layer. The steps that workers do not log count as the shortest."""
    layers_per_step = min(later["layer"] - earlier["layer"] for earlier, later in pairwise(steps))
    times = sorted(1000 * step["seconds"] / layers_per_step for step in steps)
    times = times[:1] * (layer_count // layers_per_step - len(times)) + times
    percentiles = statistics.quantiles(times, n=100, method="inclusive")
    return {"logged_steps": len(steps), "median": round(percentiles[49]), "p99": round(percentiles[98])}


def measure_run(arguments: argparse.Namespace, scenario: str, stall_rate: float = 0) -> tuple[Json, Json]:
    """Return the figures and the points of one run. It has its own cluster, since a leader remembers slow workers."""
    job = build_job(arguments.workload, arguments.cutoff) | {"resources": {"workers": arguments.workers}}
    with run_local_cluster(arguments.binary, f"--workers={arguments.workers}", "--threads=1") as cluster:
        pids = list(cluster.read_pids("worker").values())
        disturbance: contextlib.AbstractContextManager[list[float]] = contextlib.nullcontext([])
        if scenario == "cpu":
            disturbance = throttle_process(pids[-1])
        elif scenario == "stalls":
            disturbance = repeat_pauses(pids, STALL_SECONDS, lambda: random.expovariate(stall_rate))
        elif scenario == "network":
            # The highest rank accepts all of its connections, so its port identifies them.
            worker = max(read_events(cluster, "worker_started"), key=lambda event: str(event["name"]))
            disturbance = limit_bandwidth(int(worker["address"].rpartition(":")[2]), arguments.megabits)
        with disturbance as pauses:
            start = time.monotonic()
            result = run_client(cluster, "submit", "-", "--wait", job=job)
            seconds = time.monotonic() - start
        resizes = read_events(cluster, "attempt_resized")
        steps = read_events(cluster, "step_finished")
        paused_count = len(pids) if scenario == "stalls" else 1
        return {
            "scenario": scenario,
            "seconds": round(seconds, 2),
            "pauses": len(pauses) // paused_count,
            "paused_seconds": round(sum(pauses) / paused_count, 2),
            "moves_at_layers": [event["layer"] for event in read_events(cluster, "shares_changed")],
            "final_workers": min((event["member_count"] for event in resizes), default=arguments.workers),
            "layer_ms": summarize_layers(steps, result["points"][0]["steps"][-1]["layer"]) if len(steps) > 1 else None,
        }, result["points"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenarios",
        nargs="+",
        choices=("cpu", "network", "stalls"),
        help="cpu: one worker runs a fifth of the time; stalls: every worker pauses for 10 ms at random times; "
        "network: one worker's bandwidth is limited, which changes the loopback device, so run it in `unshare --net`",
    )
    parser.add_argument("--binary", default="build/bin/paulimesh")
    parser.add_argument("--workload", choices=WORKLOADS, default="hubbard")
    parser.add_argument("--cutoff", type=float)
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--megabits", type=int, default=50, help="bandwidth of the slow worker, per second")
    parser.add_argument("--stalls", type=int, default=960, help="approximate number of pauses of each worker")
    arguments = parser.parse_args()
    stalled_seconds = arguments.stalls * STALL_SECONDS
    loss_factor = INITIAL_LOSS_FACTOR
    for _ in range(arguments.repeats):
        undisturbed, expected_points = measure_run(arguments, "undisturbed")
        print(json.dumps(undisturbed), flush=True)
        for scenario in arguments.scenarios:
            running_seconds = undisturbed["seconds"] + (loss_factor - 1) * stalled_seconds
            figures, points = measure_run(arguments, scenario, arguments.stalls / running_seconds)
            if points != expected_points:
                raise SystemExit(f"scenario {scenario} changed the points")
            if scenario == "stalls":
                loss_factor = (figures["seconds"] - undisturbed["seconds"]) / figures["paused_seconds"]
                figures["loss_factor"] = round(loss_factor, 2)
            print(json.dumps(figures | {"ratio": round(figures["seconds"] / undisturbed["seconds"], 2)}), flush=True)


if __name__ == "__main__":
    main()
