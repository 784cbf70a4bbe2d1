# Bug 52: fixed
"""The export of a refused job is not the operator at the refusal's layer: it includes rotations of layers not yet
applied.

The circuit is a layered brickwork on an open chain, at cutoff 0. The end qubits are idle in every second bond layer, so
the compiler merges two of their X rotations, also across a sweep. The export is compared with U^dagger O U for the last
`layer` layers, and with every other layer count. `--control` closes the chain to a ring, on which no rotations merge.
"""

import functools
import json
import sys

import numpy as np
from cluster_helpers import run_locally

QUBIT_COUNT, STEP_COUNT = 6, 12
PAULI_MATRICES = {
    "I": np.eye(2),
    "X": np.array([[0, 1], [1, 0]]),
    "Y": np.array([[0, -1j], [1j, 0]]),
    "Z": np.diag([1, -1]),
}


def build_pauli_matrix(letter_by_qubit):
    return functools.reduce(np.kron, [PAULI_MATRICES[letter_by_qubit.get(qubit, "I")] for qubit in range(QUBIT_COUNT)])


def build_layers(is_ring):
    layers = []
    for step in range(STEP_COUNT):
        bonds = [
            (qubit, (qubit + 1) % QUBIT_COUNT)
            for qubit in range(step % 2, QUBIT_COUNT if is_ring else QUBIT_COUNT - 1, 2)
        ]
        layers.append([{"pauli": f"X{qubit}", "angle": 0.25 + 0.01 * step} for qubit in range(QUBIT_COUNT)])
        layers.append([{"pauli": f"Z{first} Z{second}", "angle": 0.6} for first, second in bonds])
    return layers


def list_exact_operators(layers, observable_qubit):
    """Element k is the observable after the last k of `layers`."""
    operators = [build_pauli_matrix({observable_qubit: "Z"})]
    for layer in reversed(layers):
        operator = operators[-1]
        for gate in reversed(layer):
            generator = build_pauli_matrix({int(factor[1:]): factor[0] for factor in gate["pauli"].split()})
            unitary = np.cos(gate["angle"] / 2) * build_pauli_matrix({}) - 1j * np.sin(gate["angle"] / 2) * generator
            operator = unitary.conj().T @ operator @ unitary
        operators.append(operator)
    return operators


def main():
    layers = build_layers("--control" in sys.argv)
    max_distance = 0
    for observable_qubit in range(QUBIT_COUNT):
        operators = list_exact_operators(layers, observable_qubit)
        for capacity in (30, 100, 300):
            job = {
                "qubits": QUBIT_COUNT,
                "circuit": {"layers": layers},
                "observable": [{"pauli": f"Z{observable_qubit}", "coefficient": 1}],
                "initial_states": ["0" * QUBIT_COUNT],
                "truncation": {"cutoff": 0},
                "resources": {"partitions": 1, "partition_capacity": capacity},
            }
            result = json.loads(run_locally(job)[3])
            if result["state"] != "refused":
                continue
            layer_index, terms = result["error"]["layer"], json.loads(run_locally(job, command="export")[3])["terms"]
            exported = sum(
                coefficient * build_pauli_matrix(dict(zip(qubits, letters, strict=False)))
                for letters, qubits, coefficient in terms
            )
            distances = [np.linalg.norm(exported - operator, 2) for operator in operators]
            max_distance = max(max_distance, distances[layer_index])
            if distances[layer_index] > 1e-10:
                print(
                    f"Z{observable_qubit}, capacity {capacity}, refused at layer {layer_index}: the export's value is "
                    f"{exported[0, 0].real:.6f} for {operators[layer_index][0, 0].real:.6f}; its distance is "
                    f"{distances[layer_index]:.3g}, and at least {min(distances):.3g} for any layer"
                )
    print(f"largest operator-norm distance of an export from the operator at its layer: {max_distance:.3g}")
    return 0 if max_distance < 1e-10 else 1


if __name__ == "__main__":
    sys.exit(main())
