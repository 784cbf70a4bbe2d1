"""Job builders and cluster helpers that the capacity reproductions share."""

import json
import os
import random
import subprocess
import sys
import time

from cluster_helpers import BINARY, LocalCluster, run_locally, run_shell, wait_until

IS_CONTROL = "--control" in sys.argv
END_STATES = ("succeeded", "refused", "failed", "cancelled")


def build_chain_job(qubit_count, repeat, cutoff, **fields):
    """Return a disordered XYZ chain with three layers a repetition. Its operator saturates near 4**qubit_count
    terms."""
    generator = random.Random(0)
    layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": generator.uniform(0.1, 0.4)}
            for qubit in range(parity, qubit_count - 1, 2)
            for letter in "XYZ"
        ]
        for parity in (0, 1)
    ]
    layers.append(
        [
            {"pauli": f"{generator.choice('XZ')}{qubit}", "angle": generator.uniform(-0.5, 0.5)}
            for qubit in range(qubit_count)
        ]
    )
    return {
        "qubits": qubit_count,
        "circuit": {"layers": layers, "repeat": repeat},
        "observable": [{"pauli": f"Z{qubit_count // 2}", "coefficient": 1.0}, {"pauli": "X0 X1", "coefficient": -0.5}],
        "initial_states": ["".join(generator.choices("01+-rl", k=qubit_count)) for _ in range(2)],
        "truncation": {"cutoff": cutoff},
        **fields,
    }


def build_quench_job(cutoff, step_count=30, **fields):
    """Return a 6x6 Hubbard quench with five layers a step. At `cutoff` 1e-5 it peaks at 5.4e6 stored terms."""
    return {
        "model": {"type": "hubbard", "size": [6, 6], "interaction": 4, "time_step": 0.06, "steps": step_count},
        "observable": {"quantity": "density", "site": [2, 3], "spin": "up"},
        "truncation": {"cutoff": cutoff},
        **fields,
    }


def build_long_circuit_job(gate_count, **fields):
    """Return a job of `gate_count` listed gates whose operator has three terms."""
    gates = [
        {"pauli": "Z0 Z1", "angle": 0.001 * (index % 7 + 1)} if index % 2 else {"pauli": "X1", "angle": 0.002}
        for index in range(gate_count)
    ]
    return {
        "qubits": 4,
        "circuit": {"gates": gates},
        "observable": [{"pauli": "Z1", "coefficient": 1}],
        "initial_states": ["0000"],
        "truncation": {"cutoff": 1e-6},
        **fields,
    }


def start_cluster(worker_count, memory_mib, *options, thread_count=1):
    return LocalCluster(
        "--workers", str(worker_count), "--threads", str(thread_count), "--memory", f"{memory_mib}MiB", *options
    )


def run_command(cluster, *arguments, timeout_seconds=60):
    environment = os.environ | {"PAULIMESH_CLUSTER": str(cluster.directory / "cluster.json")}
    return subprocess.run(
        [BINARY, *map(str, arguments)], env=environment, capture_output=True, text=True, timeout=timeout_seconds
    )


def wait_for_result(cluster, job_id, timeout_seconds=100):
    """Return the job's result, or its status if it has not ended within `timeout_seconds`."""
    status = cluster.wait_for_job(job_id, timeout_seconds)
    return (
        cluster.call_api("GET", f"/v1/jobs/{job_id}/result") if status["state"] in ("succeeded", "refused") else status
    )


def run_job(cluster, job, timeout_seconds=100):
    """Return (job id, result)."""
    job_id = cluster.submit_job(job)
    return job_id, wait_for_result(cluster, job_id, timeout_seconds)


def wait_for_status(cluster, job_id, predicate, timeout_seconds=100):
    """Return the first status that satisfies `predicate`. The job must not end before."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        status = cluster.get_status(job_id)
        if "state" in status and predicate(status):
            return status
        assert status.get("state") not in END_STATES, (
            f"precondition: the job ended before the expected status: {status}"
        )
        time.sleep(0.02)
    raise AssertionError(f"precondition: no expected status within {timeout_seconds} s: {status}")


def compute_reference(job, memory_mib=1024):
    """Return (result, peak resident MiB) of `paulimesh run` with one thread."""
    _, _, peak_mib, output, errors = run_locally(job, "--threads", "1", "--memory", f"{memory_mib}MiB")
    assert output, errors
    return json.loads(output), peak_mib


def describe_result(result):
    return f"{result['state']}: {(result.get('error') or {}).get('message') or result.get('message', '')}".removesuffix(
        ": "
    )


def drop_large_packets(name, max_bytes=1400):
    """Make machine `name` of a namespace cluster drop the incoming packets above `max_bytes`."""
    run_shell(
        f"nsenter --net=/run/netns/{name} nft 'add table inet loss;"
        " add chain inet loss input { type filter hook input priority 0; };"
        f" add rule inet loss input iifname eth0 meta length > {max_bytes} drop'"
    )


def exit_with_verdict(has_fault, evidence):
    print(f"{'FAULT' if has_fault else 'OK'}: {evidence}")
    sys.exit(1 if has_fault else 0)


def build_floquet_job(cutoff, **fields):
    """Return 8 periods of a disordered kicked Ising model on a 12x12 lattice."""
    generator = random.Random(0)
    bonds = [
        (site, site + offset)
        for offset in (1, 12)
        for site in range(144)
        if site + offset < 144 and (offset == 12 or site % 12 < 11)
    ]
    kicks = [{"pauli": f"X{site}", "angle": generator.uniform(0.55, 0.65)} for site in range(144)]
    couplings = [{"pauli": f"Z{first} Z{second}", "angle": generator.uniform(0.55, 0.65)} for first, second in bonds]
    return {
        "qubits": 144,
        "circuit": {"layers": [kicks, couplings], "repeat": 8},
        "observable": [{"pauli": "Z78", "coefficient": 1}],
        "initial_states": ["0" * 144],
        "truncation": {"cutoff": cutoff},
        **fields,
    }


def restart_worker(cluster, worker_name, memory_mib):
    """Restart one worker with `--memory` of `memory_mib`, so that the workers' limits differ."""
    cluster.kill_process(worker_name)
    cluster.options = ("--memory", f"{memory_mib}MiB")
    cluster.start_processes()
    assert wait_until(
        lambda: any(
            worker["name"] == worker_name and worker["memory_bytes"] < memory_mib << 20
            for worker in cluster.call_api("GET", "/v1/cluster")["workers"]
        ),
        20,
    ), "precondition: the worker returns"


def build_loop_job(iteration_count, qubit=0, **fields):
    """Return a short OpenQASM job of 2 * `iteration_count` rotations that measures Z on `qubit`."""
    source = (
        f"OPENQASM 3.0; qubit[6] q; for int i in [1:{iteration_count}] "
        "{ rx(0.001 + i * 1e-8) q[i % 6]; rzz(0.002 + i * 1e-8) q[i % 6], q[(i + 1) % 6]; }"
    )
    return {
        "qubits": 6,
        "circuit": {"qasm_source": source},
        "observable": [{"pauli": f"Z{qubit}", "coefficient": 1}],
        "initial_states": ["0" * 6],
        "truncation": {"cutoff": 1e-2},
        **fields,
    }
