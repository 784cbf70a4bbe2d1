"""A job whose operator has all 4^9 terms, and the disks that hold two of its layers."""

import random

QUBIT_COUNT = 9
WORKER_COUNT = 2
DISK_BYTES = 47 * 4**QUBIT_COUNT // WORKER_COUNT


def build_dense_job(repeat, checkpoint):
    generator = random.Random(1)
    layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": generator.uniform(0.3, 0.7)}
            for qubit in range(parity, QUBIT_COUNT - 1, 2)
            for letter in "XYZ"
        ]
        for parity in (0, 1)
    ]
    layers.append([{"pauli": f"{'XZ'[qubit % 2]}{qubit}", "angle": 0.4} for qubit in range(QUBIT_COUNT)])
    return {
        "qubits": QUBIT_COUNT,
        "circuit": {"layers": layers, "repeat": repeat},
        "observable": [{"pauli": "Z5", "coefficient": 1}],
        "initial_states": ["0" * QUBIT_COUNT],
        "truncation": {"cutoff": 1e-9},
        "resources": {"workers": WORKER_COUNT},
        "checkpoint": checkpoint,
    }
