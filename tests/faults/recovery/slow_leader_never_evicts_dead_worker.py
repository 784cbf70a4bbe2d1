# Bug 1460: fixed, slow
"""A leader whose updates are over a third of the worker timeout apart evicts no worker.

The only worker of a running job is stopped, so that its port stays open as on a machine that hangs. The job must
continue on another worker, or pause, within 30 s.

Default: the leader is stopped for 1.2 s of every 2.5 s, under default settings.
--queue: nothing is stopped. 40 users have queued 12,000 sweeps, and the worker timeout is 1 s.
--control: the leader is stopped for 0.7 s of every 2.5 s, or the queue is empty.
"""

import concurrent.futures
import contextlib
import json
import os
import signal
import sys
import threading
import time

from cluster_helpers import LocalCluster, wait_until

IS_CONTROL = "--control" in sys.argv
SWEEP_COUNT = 12_000 if "--queue" in sys.argv else 0
COORDINATOR_OPTIONS = ["--coordinator-option=--worker-timeout=1"] if "--queue" in sys.argv else []
PAUSE_SECONDS = 0.7 if IS_CONTROL else 1.2
PAUSE_PERIOD_SECONDS = 2.5
OBSERVATION_SECONDS = 30
USER_COUNT = 40
CLIENT_COUNT = 256
QUBIT_COUNT = 9
LONG_JOB = {
    "qubits": QUBIT_COUNT,
    "circuit": {
        "gates": [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": 0.3} for qubit in range(QUBIT_COUNT - 1)]
        + [{"pauli": f"{letter}{qubit}", "angle": 0.4} for letter in "XZ" for qubit in range(QUBIT_COUNT)],
        "repeat": 500_000,
    },
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0" * QUBIT_COUNT],
    "truncation": {"cutoff": 0},
    "resources": {"workers": 1},
}


def build_sweep(sweep_index):
    return {
        "qubits": 1,
        "circuit": {"gates": [{"pauli": "X0", "parameter": "angle"}]},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": ["0"],
        "truncation": {"cutoff": 0},
        "parameters": [{"angle": 0.1 * point_index + 1e-6 * sweep_index} for point_index in range(1, 13)],
    }


def is_leader(coordinator_index):
    with contextlib.closing(cluster.open_connection(coordinator_index)) as connection:
        connection.request("GET", "/v1/health")
        return json.loads(connection.getresponse().read())["is_leader"]


def submit_sweeps(sweep_indices):
    with contextlib.closing(cluster.open_connection(leader_index, 120)) as connection:
        for sweep_index in sweep_indices:
            headers = {"Authorization": f"Bearer {tokens[sweep_index % USER_COUNT]}"}
            connection.request("POST", "/v1/jobs", json.dumps(build_sweep(sweep_index)), headers)
            connection.getresponse().read()


def set_worker_draining(is_draining):
    for index in range(3):
        cluster.call_api("POST", f"/v1/workers/worker-{index}/{'drain' if is_draining else 'undrain'}")


def pause_leader_periodically():
    for _ in range(int(OBSERVATION_SECONDS / PAUSE_PERIOD_SECONDS) + 4):
        os.kill(cluster.pids[f"coordinator-{leader_index}"], signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        os.kill(cluster.pids[f"coordinator-{leader_index}"], signal.SIGCONT)
        if has_ended.wait(PAUSE_PERIOD_SECONDS - PAUSE_SECONDS):
            return


def get_worker_state(name):
    return next(entry["state"] for entry in cluster.call_api("GET", "/v1/cluster")["workers"] if entry["name"] == name)


def has_job_reacted():
    status = cluster.get_status(job_id)
    return status["state"] != "running" or status["recovery_count"] > recovery_count


with LocalCluster("--workers", "3", "--threads", "1", "--memory", "400MiB", *COORDINATOR_OPTIONS) as cluster:
    leader_index = next(filter(is_leader, range(3)))
    if SWEEP_COUNT and not IS_CONTROL:
        tokens = [cluster.issue_token(f"user{index}") for index in range(USER_COUNT)]
        set_worker_draining(True)  # Submissions are faster while nothing is scheduled.
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            index_ranges = [range(start, SWEEP_COUNT, CLIENT_COUNT) for start in range(CLIENT_COUNT)]
            list(executor.map(submit_sweeps, index_ranges))
        set_worker_draining(False)
    job_id = cluster.submit_job(LONG_JOB)
    assert wait_until(lambda: cluster.get_status(job_id)["layer"] > 0, 120), "the long job did not start"
    has_ended = threading.Event()
    pauser = threading.Thread(target=pause_leader_periodically if SWEEP_COUNT == 0 else None)
    pauser.start()
    status = cluster.print_status("before the stop:", job_id)
    worker_name, recovery_count = status["workers"][0], status["recovery_count"]
    os.kill(cluster.pids[worker_name], signal.SIGSTOP)
    stop_time = time.monotonic()
    has_reacted = wait_until(has_job_reacted, OBSERVATION_SECONDS, 0.5)
    cluster.print_status(f"{time.monotonic() - stop_time:.0f} s after the stop:", job_id)
    print(f"{worker_name} is {get_worker_state(worker_name)}; elections: {cluster.count_log_events('leader_elected')}")
    print("job counts:", cluster.call_api("GET", "/v1/cluster").get("job_counts"))
    os.kill(cluster.pids[worker_name], signal.SIGKILL)
    has_ended.set()
    pauser.join()
    assert has_reacted, f"the job is running on a dead worker after {OBSERVATION_SECONDS} s"
