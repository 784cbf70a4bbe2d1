"""Time paulistrings-rs on a job of constant rotations; install it with `pip install paulistrings-rs`."""

import argparse
import importlib
import json
import resource
import time
from functools import reduce
from itertools import groupby
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.circuits import Json

PAULI_MATRICES = {"X": np.array([[0, 1], [1, 0]]), "Y": np.array([[0, -1j], [1j, 0]]), "Z": np.diag([1, -1])}


def parse_pauli(text: str) -> tuple[str, list[int]]:
    factors = text.split()
    return "".join(factor[0] for factor in factors), [int(factor[1:]) for factor in factors]


def compute_rotation_matrix(gate: Json) -> Any:
    generator = reduce(np.kron, (PAULI_MATRICES[letter] for letter in parse_pauli(gate["pauli"])[0]))
    return np.cos(gate["angle"] / 2) * np.eye(len(generator)) - 1j * np.sin(gate["angle"] / 2) * generator


def append_layer(circuit: Any, layer: list[Json], *, fuses_bonds: bool) -> None:
    for qubits, gates in groupby(layer, lambda gate: parse_pauli(gate["pauli"])[1]):
        if fuses_bonds and len(qubits) == 2:
            circuit.unitary_2q(
                *qubits, reduce(lambda done, gate: compute_rotation_matrix(gate) @ done, gates, np.eye(4))
            )
            continue
        for gate in gates:
            circuit.pauli_rotation(*parse_pauli(gate["pauli"]), gate["angle"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("--fuse-bonds", action="store_true", help="apply the gates of each bond as one unitary")
    arguments = parser.parse_args()
    paulistrings = importlib.import_module("paulistrings")
    job = json.loads(arguments.job.read_text())
    qubit_count = job["qubits"]
    circuit = paulistrings.Circuit(qubit_count)
    for layer in job["circuit"]["layers"] * job["circuit"].get("repeat", 1):
        append_layer(circuit, layer, fuses_bonds=arguments.fuse_bonds)
    strings = {}
    for term in job["observable"]:
        letters, qubits = parse_pauli(term["pauli"])
        letter_of_qubit = dict(zip(qubits, letters, strict=True))
        strings["".join(letter_of_qubit.get(qubit, "I") for qubit in range(qubit_count))] = term["coefficient"]
    observable = paulistrings.PauliSum.from_strings(strings, num_qubits=qubit_count)

    start_time = time.perf_counter()
    policy = paulistrings.truncation.coeff(job["truncation"]["cutoff"])
    operator = observable.propagate(circuit, policy, direction="heisenberg")
    value = operator.expectation(job["initial_states"][0]).real
    seconds = time.perf_counter() - start_time
    peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    print(json.dumps({"seconds": seconds, "value": value, "term_count": len(operator), "peak_bytes": peak_bytes}))


if __name__ == "__main__":
    main()
