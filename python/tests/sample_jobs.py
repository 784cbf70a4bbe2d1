import time


def build_rotation_job(**fields):
    """The value after repetition k is cos(0.3 k)."""
    return {
        "name": "rotation",
        "qubits": 1,
        "circuit": {"layers": [[{"pauli": "X0", "angle": 0.3}]], "repeat": 4},
        "observable": [{"pauli": "Z0", "coefficient": 1.0}],
        "initial_states": ["0"],
        "truncation": {"cutoff": 0},
    } | fields


def build_ising_job(qubit_count=8, repeat=10, cutoff=1e-4, **fields):
    layers = [
        [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": 0.4} for qubit in range(qubit_count - 1)],
        [{"pauli": f"X{qubit}", "angle": 0.3} for qubit in range(qubit_count)],
        [{"pauli": f"Z{qubit}", "angle": 0.2} for qubit in range(qubit_count)],
    ]
    return {
        "name": "ising",
        "qubits": qubit_count,
        "circuit": {"layers": layers, "repeat": repeat},
        "observable": [{"pauli": f"Z{qubit_count // 2}", "coefficient": 1.0}],
        "initial_states": ["0" * qubit_count],
        "truncation": {"cutoff": cutoff},
    } | fields


def build_long_job(**fields):
    """Runs for many minutes with 4^9 terms."""
    return build_ising_job(qubit_count=9, repeat=100_000, cutoff=0, **fields)


def wait_until(predicate, timeout=120):
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, f"the condition is still false after {timeout} seconds"
        time.sleep(0.05)
