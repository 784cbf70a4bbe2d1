# Bug 1134: fixed, slow
"""Under `ulimit -u 1024`, waiting clients exhaust the threads, and the leading coordinator aborts.

A local cluster runs as an otherwise unused user id. 800 clients wait for one job with `?wait=60`, and try the next
coordinator after a failure, as the command line does. --control sets `ulimit -u 30000`. It needs root.
"""

import json
import os
import resource
import select
import shutil
import subprocess
import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import BINARY, LocalCluster

USER_ID = 54_321
MAX_TASK_COUNT = 30_000 if IS_CONTROL else 1024
CLIENT_COUNT = 800
TIMEOUT_SECONDS = 40


class LimitedCluster(LocalCluster):
    def start_processes(self, binary=BINARY):
        os.chown(self.directory, USER_ID, USER_ID)
        binary = shutil.copy(binary, self.directory)  # The user may have no access to the build directory.
        subprocess.run(
            [
                "prlimit",
                f"--nproc={MAX_TASK_COUNT}",
                binary,
                "cluster",
                "up",
                "--directory",
                self.directory,
                *self.options,
            ],
            check=True,
            stdout=subprocess.DEVNULL,
            user=USER_ID,
            group=USER_ID,
            cwd=self.directory,
            env=os.environ | {"TMPDIR": str(self.directory)},
        )
        self.config = json.loads((self.directory / "cluster.json").read_text())
        self.pids = {process["name"]: process["pid"] for process in self.config["processes"]}


def list_aborted_daemons(cluster):
    return sorted(path.stem for path in cluster.directory.glob("logs/*") if "terminate called" in path.read_text())


def start_waiting(cluster, job_id, coordinator_index):
    """Return a connection with a pending request, or None if the coordinator does not accept one."""
    connection = cluster.open_connection(coordinator_index % 3, timeout_seconds=0.5)
    try:
        connection.request(
            "GET", f"/v1/jobs/{job_id}?wait=60", None, {"Authorization": f"Bearer {cluster.config['token']}"}
        )
    except OSError:
        return connection.close()
    return connection


def run_clients(cluster, job_id):
    deadline, connections, max_connection_count = time.monotonic() + TIMEOUT_SECONDS, [], 0
    for request_index in range(1_000_000):
        if request_index % 20 == 0:
            if time.monotonic() > deadline or len(list_aborted_daemons(cluster)) >= 3:
                break
            poller = select.poll()
            for connection in connections:
                poller.register(connection.sock, select.POLLRDHUP)
            closed_descriptors = dict(poller.poll(0))
            connections = [item for item in connections if item.sock.fileno() not in closed_descriptors]
        if len(connections) == CLIENT_COUNT:
            time.sleep(0.02)
        elif connection := start_waiting(cluster, job_id, request_index):
            connections.append(connection)
            max_connection_count = max(max_connection_count, len(connections))
    print(f"up to {max_connection_count} clients have waited")


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with LimitedCluster("--workers", "2", "--threads", "1", "--memory", "200MiB") as cluster:
    run_clients(cluster, cluster.submit_job(build_chain_job(8, 100_000, 1e-7, resources={"workers": 1})))
    aborted_names = list_aborted_daemons(cluster)
    for name in aborted_names:
        print(name, (cluster.directory / "logs" / f"{name}.log").read_text().splitlines()[-3:])
    print({name: cluster.count_log_events(name) for name in ("leader_elected", "leader_failed", "recovery_started")})
    exit_with_verdict(aborted_names, f"aborted daemons: {aborted_names}")
