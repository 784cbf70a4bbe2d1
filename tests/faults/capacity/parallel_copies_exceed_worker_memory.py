# Bug 1502: fixed, slow
"""Copies of term files above 256 MiB must not take a worker beyond its `--memory`.

Such a copy can read three ranges of 8 MiB ahead. A drain sends three files to one small worker.
`--control` uses files of under 256 MiB, which are streamed.
"""

import random

from capacity_helpers import IS_CONTROL, exit_with_verdict, restart_worker, run_command, run_job, start_cluster
from cluster_helpers import read_memory_mib, wait_until

QUBIT_COUNT = 256
GATE_COUNT = 37 if IS_CONTROL else 38
JOB_COUNT = 3
MEMORY_MIB = 48


def build_dense_job(angle):
    """Return a job whose terms grow by half with each gate."""
    generator = random.Random(1)

    def draw_string():
        return " ".join(
            f"{generator.choice('XYZ')}{qubit}" for qubit in range(QUBIT_COUNT) if generator.random() < 0.75
        )

    return {
        "qubits": QUBIT_COUNT,
        "circuit": {"gates": [{"pauli": draw_string(), "angle": angle + 0.01 * index} for index in range(GATE_COUNT)]},
        "observable": [{"pauli": draw_string(), "coefficient": 1}],
        "initial_states": ["0" * QUBIT_COUNT],
        "truncation": {"cutoff": 1e-12},
        "resources": {"workers": 1},
        "checkpoint": {"keep_operator": True},
    }


def list_file_sizes_mib(cluster, worker_name):
    return [size for path in cluster.directory.glob(f"**/{worker_name}/files/*") if (size := path.stat().st_size >> 20)]


with start_cluster(3, 3000, thread_count=2) as cluster:
    run_command(cluster, "drain", "worker-2")
    for index in range(JOB_COUNT):
        _, result = run_job(cluster, build_dense_job(0.5 + 0.1 * index), 200)
        assert result["state"] == "succeeded", f"precondition: the job succeeds: {result}"
        print(result["statistics"], list_file_sizes_mib(cluster, "worker-0"))
    sizes = list_file_sizes_mib(cluster, "worker-0")
    assert len(sizes) == JOB_COUNT, f"precondition: file sizes {sizes}"
    assert (min(sizes) < 256) == IS_CONTROL, f"precondition: file sizes {sizes}"
    restart_worker(cluster, "worker-2", MEMORY_MIB)
    run_command(cluster, "undrain", "worker-2")
    run_command(cluster, "drain", "worker-1")
    assert wait_until(lambda: sum(list_file_sizes_mib(cluster, "worker-2")) >= sum(sizes), 120, 1), (
        "precondition: copies"
    )
    peak_mib = read_memory_mib(cluster.pids["worker-2"])
limit_mib = 1.1 * MEMORY_MIB + 16
exit_with_verdict(peak_mib > limit_mib, f"files of {sizes} MiB; peak {peak_mib} MiB, limit {limit_mib:.0f} MiB")
