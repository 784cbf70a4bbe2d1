# Bug 377: fixed
"""Bug 83 remains for an annotated operation on more than 6 qubits, even if each of its gates has only 2.

A Hadamard test controls a layer of two-qubit UnitaryGates. With 6 or more system qubits, the Estimator at cutoff 0
loses the weak couplings and reports a std of 0. With --control, the layer has 5 qubits and the same gates.
"""

import sys

from qiskit import QuantumCircuit
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import SparsePauliOp
from scipy.linalg import expm

from paulimesh.estimator import Estimator

system_size = 5 if "--control" in sys.argv else 6
layer = QuantumCircuit(system_size)
layer.unitary(expm(-1e-5j * SparsePauliOp(["XX", "YY", "ZZ"]).to_matrix()), [0, 1])
controlled_layer = layer.to_gate().control(1, annotated=True)
circuit = QuantumCircuit(system_size + 1)
circuit.h(0)
for _ in range(100):
    circuit.append(controlled_layer, circuit.qubits)
pub = (circuit, "I" * system_size + "Y")
expected = float(StatevectorEstimator().run([pub]).result()[0].data.evs)
data = Estimator(threads=1).run([pub]).result()[0].data
print(f"value {float(data.evs):.9f} with std {float(data.stds)}, StatevectorEstimator {expected:.9f}")
sys.exit(0 if abs(float(data.evs) - expected) <= 1e-9 else 1)
