"""Time one job on a local cluster, alternately undisturbed and with slow or stalling workers."""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.workloads import WORKLOADS, build_job

STALL_SECONDS = 0.01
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


def read_events(directory: Path, name: str) -> list[Json]:
    lines = (line for path in directory.glob("logs/worker-*.log") for line in path.read_text().splitlines())
    return [event for event in map(json.loads, lines) if event["event"] == name]


def measure_run(arguments: argparse.Namespace, scenario: str) -> tuple[Json, Json]:
    """Return the figures and the points of one run. It has its own cluster, since a leader remembers slow workers."""
    job = build_job(arguments.workload, arguments.cutoff) | {"resources": {"workers": arguments.workers}}
    with tempfile.TemporaryDirectory() as directory:
        cluster = [arguments.binary, "cluster"]
        run_command(*cluster, "up", "--directory", directory, "--workers", arguments.workers, "--threads", 1)
        try:
            cluster_file = Path(directory, "cluster.json")
            processes = json.loads(cluster_file.read_text())["processes"]
            pids = [process["pid"] for process in processes if process["role"] == "worker"]
            disturbance: contextlib.AbstractContextManager[list[float]] = contextlib.nullcontext([])
            if scenario == "cpu":
                disturbance = throttle_process(pids[-1])
            elif scenario == "stalls":
                disturbance = repeat_pauses(pids, STALL_SECONDS, lambda: random.expovariate(arguments.stall_rate))
            elif scenario == "network":
                # The highest rank accepts all of its connections, so its port identifies them.
                worker = max(read_events(Path(directory), "worker_started"), key=lambda event: str(event["name"]))
                disturbance = limit_bandwidth(int(worker["address"].rpartition(":")[2]), arguments.megabits)
            with disturbance as pauses:
                start = time.monotonic()
                submit = [arguments.binary, "submit", "-", "--wait", "--cluster", cluster_file]
                result = json.loads(run_command(*submit, input_text=json.dumps(job)))
                seconds = time.monotonic() - start
            resizes = read_events(Path(directory), "attempt_resized")
            # Workers log only the steps of at least 0.1 s.
            steps = sorted(round(event["seconds"], 2) for event in read_events(Path(directory), "step_finished"))
            return {
                "scenario": scenario,
                "seconds": round(seconds, 2),
                "paused_seconds": round(sum(pauses) / (len(pids) if scenario == "stalls" else 1), 2),
                "moves_at_layers": sorted(event["layer"] for event in read_events(Path(directory), "shares_changed")),
                "final_workers": min((event["member_count"] for event in resizes), default=arguments.workers),
                "logged_steps": {"count": len(steps), "median": steps[len(steps) // 2], "max": steps[-1]}
                if steps
                else None,
                "imbalance": round(result["statistics"]["max_worker_imbalance"], 2),
            }, result["points"]
        finally:
            run_command(*cluster, "down", "--directory", directory)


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
    parser.add_argument("--stall-rate", type=float, default=12, help="pauses of each worker in a second")
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        undisturbed, expected_points = measure_run(arguments, "undisturbed")
        print(json.dumps(undisturbed), flush=True)
        for scenario in arguments.scenarios:
            figures, points = measure_run(arguments, scenario)
            if points != expected_points:
                raise SystemExit(f"scenario {scenario} changed the points")
            print(json.dumps(figures | {"ratio": round(figures["seconds"] / undisturbed["seconds"], 2)}), flush=True)


if __name__ == "__main__":
    main()
