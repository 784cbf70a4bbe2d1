# Bug 230: fixed
"""In a deep circuit with a gradient the tangents overflow, and the value and the derivative become 0.

The circuit repeats 60 rotations by 0.6 to 0.78 on 3 qubits 9,500 times, at cutoff 1e-8. Each raise of a cancelled
tangent adds to the tangents' norm, which therefore grows exponentially. After about 8,600 repetitions all terms are
dropped, whatever their coefficients. 34befef is right. The reference is the product of 8 x 8 matrices. `--control`
uses 4,000 repetitions.
"""

import functools
import json
import os
import random
import subprocess
import sys

import numpy as np

QUBIT_COUNT, ANGLE = 3, 0.7
PAULI_MATRICES = {"I": np.eye(2), "X": [[0, 1], [1, 0]], "Y": [[0, -1j], [1j, 0]], "Z": np.diag([1, -1])}


def build_matrix(pauli):
    letters = {int(factor[1:]): factor[0] for factor in pauli.split()}
    return functools.reduce(np.kron, [PAULI_MATRICES[letters.get(qubit, "I")] for qubit in range(QUBIT_COUNT)])


def build_gates():
    generator = random.Random(1)
    gates = []
    for _ in range(60):
        qubits = generator.sample(range(QUBIT_COUNT), generator.randint(1, QUBIT_COUNT))
        pauli = " ".join(f"{generator.choice('XYZ')}{qubit}" for qubit in qubits)
        gates.append({"pauli": pauli, "angle": generator.uniform(0.6, 0.78)})
    return [{"pauli": "X0", "parameter": "a"}, *gates[1:]]


def compute_value(gates, repetition_count, parameter):
    unitary = build_matrix("")
    for gate in gates:
        angle = gate.get("angle", parameter)
        unitary = np.cos(angle / 2) * unitary - 1j * np.sin(angle / 2) * build_matrix(gate["pauli"]) @ unitary
    state = np.linalg.matrix_power(unitary, repetition_count)[:, 0]
    return np.vdot(state, build_matrix("Z1") @ state).real


def main():
    gates, repetition_count = build_gates(), 4000 if "--control" in sys.argv else 9500
    job = {
        "qubits": QUBIT_COUNT,
        "circuit": {"gates": gates, "repeat": repetition_count},
        "observable": [{"pauli": "Z1", "coefficient": 1}],
        "initial_states": ["000"],
        "truncation": {"cutoff": 1e-8},
        "gradient": True,
        "parameters": [{"a": ANGLE}],
    }
    process = subprocess.run(
        [os.environ["PAULIMESH_BINARY"], "run", "-", "--quiet", "--threads", "1"],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=300,
    )
    if process.returncode != 0:
        print(f"exit code {process.returncode}: {process.stderr}")
        return 1
    point = json.loads(process.stdout)["points"][0]
    value, derivative = point["values"][0][-1], point["gradients"][0]["a"]
    lower, expected_value, upper = (compute_value(gates, repetition_count, ANGLE + shift) for shift in (-1e-7, 0, 1e-7))
    expected_derivative = (upper - lower) / 2e-7
    print(f"value {value}, expected {expected_value}; derivative {derivative}, expected {expected_derivative}")
    print(f"retained_fraction {point['steps'][-1]['retained_fraction']}")
    return 0 if abs(value - expected_value) < 1e-4 and abs(derivative - expected_derivative) < 0.1 else 1


if __name__ == "__main__":
    sys.exit(main())
