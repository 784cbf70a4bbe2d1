"""Measure the batch in each scenario, on a new cluster on this machine, and print one line of JSON for each."""

import argparse
import json
import os
import signal
import threading
import time
from pathlib import Path

from benchmarks.circuits import Json
from benchmarks.local_cluster import LocalCluster, run_local_cluster
from benchmarks.night.measure import measure_batch, run_client
from benchmarks.night.references import BINARY

COORDINATOR_OPTIONS = {
    "fair": "--policy=fair",
    "strict": "--critical-fraction=0",
    "fifo": "--policy=fifo",
    "kill": "--policy=fair",
}


def kill_worker_and_leader(cluster: LocalCluster) -> None:
    """Kill the leader and the worker with the most memory in use, and restart both, as a supervisor does."""
    overview = json.loads(run_client(cluster.config_path, "workers"))
    fullest_worker = max(overview["workers"], key=lambda worker: worker["memory_used_bytes"])
    pids = cluster.read_pids()
    for name in (overview["leader"], fullest_worker["name"]):
        os.kill(pids[name], signal.SIGKILL)
    time.sleep(1)
    cluster.start_processes()


def measure_scenario(directory: Path, scenario: str, worker_count: int, kill_seconds: float) -> Json:
    options = f"--workers={worker_count}", f"--coordinator-option={COORDINATOR_OPTIONS[scenario]}"
    with run_local_cluster(BINARY, *options) as cluster:
        timer = threading.Timer(kill_seconds, kill_worker_and_leader, [cluster])
        try:
            if scenario == "kill":
                timer.start()
            return measure_batch(cluster.config_path, directory, has_probes=scenario != "fifo")
        finally:
            if timer.is_alive():
                timer.cancel()
                timer.join()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the batch with its references")
    parser.add_argument("scenarios", nargs="+", choices=COORDINATOR_OPTIONS, help="kill uses the peak of fair")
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
