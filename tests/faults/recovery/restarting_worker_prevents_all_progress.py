# Bug 820: fixed
"""One of five workers is killed every 12 s, and its supervisor restarts it. Four workers would hold the job.

Each new attempt includes that worker again, and waits the default 20 s for its first save, so the job always restarts
from layer 0. Expected: a saved layer within nine kills, by omitting the worker or by saving earlier.
With --control the job has `checkpoint.interval_seconds` 3.
"""

import collections
import random
import time

from deployment_helpers import IS_CONTROL, Deployment

QUBIT_COUNT = 9
WORKER_COUNT = 5
KILL_COUNT = 9
KILL_INTERVAL_SECONDS = 12


def build_job():
    generator = random.Random(1)
    layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": generator.uniform(0.1, 0.4)}
            for qubit in range(parity, QUBIT_COUNT - 1, 2)
            for letter in "XYZ"
        ]
        for parity in (0, 1)
    ]
    layers.append([{"pauli": f"{'XZ'[qubit % 2]}{qubit}", "angle": 0.4} for qubit in range(QUBIT_COUNT)])
    return {
        "qubits": QUBIT_COUNT,
        "circuit": {"layers": layers, "repeat": 100_000},
        "observable": [{"pauli": "Z4", "coefficient": 1}],
        "initial_states": ["0" * QUBIT_COUNT],
        "truncation": {"cutoff": 1e-7},
        "resources": {"workers": WORKER_COUNT},
        **({"checkpoint": {"interval_seconds": 3}} if IS_CONTROL else {}),
    }


with Deployment(WORKER_COUNT) as deployment:
    assert deployment.start_cluster(120)
    job_id = deployment.client.submit_job(build_job())
    state_counts = collections.Counter()
    for kill_index in range(KILL_COUNT):
        kill_time = time.monotonic() + KILL_INTERVAL_SECONDS
        while time.monotonic() < kill_time:
            status = deployment.send_request("n1", "GET", f"/v1/jobs/{job_id}")[1]
            state_counts[status.get("state")] += 1
            time.sleep(0.5)
        print(kill_index, {key: status.get(key) for key in ("state", "layer", "saved_layer", "workers", "message")})
        if status.get("saved_layer") and kill_index > 0:
            break
        deployment.kill_process(deployment.list_pids("n5")["worker"])
    print("sampled states:", dict(state_counts), "workers:", deployment.client.get_worker_states())
    assert status.get("saved_layer"), f"no layer is saved after {KILL_COUNT * KILL_INTERVAL_SECONDS} s"
