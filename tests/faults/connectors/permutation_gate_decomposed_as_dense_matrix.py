# Bug 78: fixed
"""A Qiskit `PermutationGate` is converted through its dense matrix, into about 4^n non-Clifford rotations.

On 6 qubits with a cutoff of 1e-3 the value is wrong although the gate is Clifford. On 24 qubits `build_job` raises
MemoryError. With --control, the same permutation is written as swap gates.
"""

import sys

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import PermutationGate
from qiskit.synthesis import synth_permutation_basic

import paulimesh


def check_cyclic_shift(qubit_count):
    """Shift the qubits cyclically. Qubit 0 then has the state of the last qubit, whose <Z> is cos(0.4)."""
    pattern = np.roll(range(qubit_count), 1).tolist()
    circuit = QuantumCircuit(qubit_count)
    circuit.ry(0.4, qubit_count - 1)
    circuit.compose(
        synth_permutation_basic(pattern) if "--control" in sys.argv else PermutationGate(pattern), inplace=True
    )
    try:
        job = paulimesh.build_job(circuit, "Z0", cutoff=1e-3)
    except MemoryError as error:
        print(f"{qubit_count} qubits: MemoryError: {error}")
        return False
    value = paulimesh.run(job, threads=1, memory="1G").values[0, 0, 0]
    print(f"{qubit_count} qubits: {len(job['circuit']['gates'])} gates, value {value:.6f}, expected {np.cos(0.4):.6f}")
    return abs(value - np.cos(0.4)) < 1e-9


sys.exit(0 if all([check_cyclic_shift(6), check_cyclic_shift(24)]) else 1)
