"""Follow one job on a local cluster through its status and the workers' logs."""

import json
import subprocess
import time
from collections.abc import Callable

from benchmarks.circuits import Json
from benchmarks.local_cluster import LocalCluster

POLL_INTERVAL_SECONDS = 0.2


def run_client(cluster: LocalCluster, *arguments: str, job: Json | None = None) -> Json:
    command = [str(cluster.binary), *arguments, "--json", "--cluster", str(cluster.config_path)]
    document: Json = json.loads(subprocess.check_output(command, input=json.dumps(job), text=True) or "{}")
    return document


def wait_for_status(cluster: LocalCluster, job_id: str, is_expected: Callable[[Json], bool]) -> Json:
    """Return the first status that `is_expected` accepts. Exit if the job ends without one."""
    while not is_expected(status := run_client(cluster, "status", job_id)):
        if status["state"] not in ("queued", "running", "paused"):
            raise SystemExit(f"job {job_id} ended in state {status['state']}: {status['message']}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return status


def wait_for_result(cluster: LocalCluster, job_id: str) -> Json:
    wait_for_status(cluster, job_id, lambda status: status["state"] == "succeeded")
    return run_client(cluster, "result", job_id)


def read_events(cluster: LocalCluster, name: str) -> list[Json]:
    """Return the workers' log events called `name`, in the order of their times."""
    lines = (line for path in cluster.directory.glob("logs/worker-*.log") for line in path.read_text().splitlines())
    events = (event for event in map(json.loads, lines) if event["event"] == name)
    return sorted(events, key=lambda event: str(event["time"]))


def compute_expected_points(binary: str, job: Json) -> Json:
    """Return the points of `job` in a single process."""
    points: Json = json.loads(subprocess.check_output([binary, "run", "-"], input=json.dumps(job), text=True))["points"]
    return points
