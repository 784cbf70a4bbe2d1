# Bug 1461: fixed, slow
"""A stall of 5 s in a network file system evicts the worker, and restarts its runs.

The manual allows a disk 12 s. But each heartbeat first calls fstatvfs on the data directory, which a network file
system passes to its server. The Slurm script puts all data directories on such a file system. Here bindfs, which must
be in PATH, stands for it, and is stopped for 5 s.

--control: the stall lasts 1 s.
"""

import signal
import subprocess
import time

from storage_cluster import IS_CONTROL, Cluster, enter_mount_namespace, wait_until

STALL_SECONDS = 1 if IS_CONTROL else 5
QUBIT_COUNT = 8
PAULIS = [f"Z{qubit} Z{qubit + 1}" for qubit in range(QUBIT_COUNT - 1)]
PAULIS += [f"{letter}{qubit}" for letter in "XZ" for qubit in range(QUBIT_COUNT)]
JOB = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": [{"pauli": pauli, "angle": 0.4} for pauli in PAULIS] * 100, "repeat": 300},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0" * QUBIT_COUNT],
    "truncation": {"cutoff": 0},
}

enter_mount_namespace()
with Cluster(worker_count=1) as cluster:
    incarnation = cluster.get_worker_status("worker-0")["incarnation"]
    cluster.kill_process("worker-0")
    data_directory = cluster.get_file_directory("worker-0").parent
    server_directory = data_directory.rename(cluster.directory / "server")
    data_directory.mkdir()
    server = subprocess.Popen(["bindfs", "-f", server_directory, data_directory])
    try:
        assert wait_until(data_directory.is_mount, 10), "bindfs did not mount the data directory"
        cluster.restart_process("worker-0")
        assert wait_until(lambda: cluster.get_worker_status("worker-0")["incarnation"] != incarnation, 30)
        job_id = cluster.submit_job(JOB)
        assert wait_until(lambda: cluster.get_status(job_id)["layer"] > 500, 60), "the job did not advance"
        print("layer before the stall:", cluster.get_status(job_id)["layer"])
        server.send_signal(signal.SIGSTOP)
        time.sleep(STALL_SECONDS)
        server.send_signal(signal.SIGCONT)
        time.sleep(1)
        status = cluster.get_status(job_id)
        print({key: status[key] for key in ("state", "layer", "recovery_count", "message")})
        print("evictions:", len(cluster.list_log_events("coordinator", "worker_evicted")))
    finally:
        server.send_signal(signal.SIGCONT)
        cluster.kill_process("worker-0")
        server.terminate()
        server.wait(10)
    assert status["recovery_count"] == 0, f"a stall of {STALL_SECONDS} s has restarted the run"
