"""Measure the batch in each scenario, on a new cluster on this machine, and print one line of JSON for each."""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.night.measure import measure_batch, run_client
from benchmarks.night.references import BINARY

SCENARIOS = ("fair", "fifo", "kill")


def run_cluster_command(action: str, cluster_directory: str, *options: str) -> None:
    command = [BINARY, "cluster", action, "--directory", cluster_directory, *options]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


def kill_worker_and_leader(cluster: Path) -> None:
    """Kill the leader and the worker with the most memory in use, and restart both, as a supervisor does."""
    overview = json.loads(run_client(cluster, "workers"))
    fullest_worker = max(overview["workers"], key=lambda worker: worker["memory_used_bytes"])
    for process in json.loads(cluster.read_text())["processes"]:
        if process["name"] in (overview["leader"], fullest_worker["name"]):
            os.kill(process["pid"], signal.SIGKILL)
    time.sleep(1)
    run_cluster_command("up", str(cluster.parent))


def measure_scenario(directory: Path, scenario: str, worker_count: int, kill_seconds: float) -> Json:
    with tempfile.TemporaryDirectory() as cluster_directory:
        policy = "fifo" if scenario == "fifo" else "fair"
        options = f"--workers={worker_count}", f"--coordinator-option=--policy={policy}"
        cluster = Path(cluster_directory) / "cluster.json"
        timer = threading.Timer(kill_seconds, kill_worker_and_leader, [cluster])
        try:
            run_cluster_command("up", cluster_directory, *options)
            if scenario == "kill":
                timer.start()
            return measure_batch(cluster, directory, has_probes=scenario != "fifo")
        finally:
            if timer.is_alive():
                timer.cancel()
                timer.join()
            run_cluster_command("down", cluster_directory)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the batch with its references")
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS, help="kill uses the peak of the preceding fair")
    parser.add_argument("--workers", type=int, default=4, help="worker processes, which share the processors equally")
    arguments = parser.parse_args()
    if "kill" in arguments.scenarios and "fair" not in arguments.scenarios[: arguments.scenarios.index("kill")]:
        parser.error("the scenario kill must follow the scenario fair")
    peak_seconds = 0.0
    for scenario in arguments.scenarios:
        figures = measure_scenario(arguments.directory, scenario, arguments.workers, peak_seconds)
        if scenario == "fair":
            peak_seconds = figures["peak_seconds"]
        print(json.dumps({"scenario": scenario, "worker_count": arguments.workers} | figures), flush=True)


if __name__ == "__main__":
    main()
