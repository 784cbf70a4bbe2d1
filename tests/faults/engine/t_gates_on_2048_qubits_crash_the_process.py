# Bug 63: fixed
"""A layer of T gates on 2,048 qubits crashes the process with SIGSEGV if a term anticommutes with all of them.

The observable is X...X + Z5, and weak hopping precedes the T gates, so that the compiler selects orbit rounds. The
product of the 2,048 cosines is 2^-1024, which underflows into the sign bit of the term's factor. With `--cluster`, the
script counts the workers that the job kills. `--control` uses 2,040 qubits.
"""

import json
import subprocess
import sys

from cluster_helpers import BINARY, LocalCluster, read_memory_mib, wait_until


def build_job(qubit_count):
    hopping_layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": 0.001}
            for qubit in range(index % 2, qubit_count - 1, 2)
            for letter in "XY"
        ]
        for index in range(14)
    ]
    t_layer = [{"gate": "t", "qubits": [qubit]} for qubit in range(qubit_count)]
    return {
        "qubits": qubit_count,
        "circuit": {"layers": [*hopping_layers, t_layer]},
        "observable": [
            {"pauli": " ".join(f"X{qubit}" for qubit in range(qubit_count)), "coefficient": 1},
            {"pauli": "Z5", "coefficient": 1},
        ],
        "initial_states": ["0" * qubit_count],
        "truncation": {"cutoff": 0.05},
    }


def check_cluster(job):
    with LocalCluster("--workers", "3", "--threads", "1", "--memory", "512MiB") as cluster:
        job_id = cluster.submit_job(job)
        wait_until(lambda: cluster.get_status(job_id)["state"] not in ("queued", "running"), 60, 0.5)
        status = cluster.print_status("job", job_id)
        dead_workers = [
            name for name, pid in cluster.pids.items() if name.startswith("worker") and not read_memory_mib(pid)
        ]
    print(f"dead workers: {dead_workers}")
    return status["state"] == "succeeded" and not dead_workers


def check_local_run(job):
    process = subprocess.run(
        [BINARY, "run", "-", "--quiet", "--threads", "2", "--memory", "1GiB"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
    )
    value = json.loads(process.stdout)["points"][0]["values"][0][0] if process.returncode == 0 else None
    print(f"exit code {process.returncode}, value {value}, expected 1 within 1e-3 {process.stderr}")
    return value is not None and abs(value - 1) < 1e-3


if __name__ == "__main__":
    check_job = check_cluster if "--cluster" in sys.argv else check_local_run
    sys.exit(0 if check_job(build_job(2040 if "--control" in sys.argv else 2048)) else 1)
