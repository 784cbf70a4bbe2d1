# Bug 83: fixed
"""An `AnnotatedOperation` is transpiled with Qiskit's approximate two-qubit synthesis, which drops small angles.

At cutoff 0, which is exact, the entangling part of 200 weak two-qubit gates is lost. With
--control, the gates are modified directly.
"""

import sys

from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, InverseModifier
from qiskit.circuit.library import SwapGate, UnitaryGate
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import random_hermitian
from scipy.linalg import expm

from paulimesh.estimator import Estimator

GATE_COUNT = 200
weak_unitary = expm(-1e-5j * random_hermitian(4, seed=2).data)
is_annotated = "--control" not in sys.argv
inverse = (
    AnnotatedOperation(UnitaryGate(weak_unitary), InverseModifier())
    if is_annotated
    else UnitaryGate(weak_unitary).inverse()
)
gates = {"inverse of a UnitaryGate": inverse, "power of a SwapGate": SwapGate().power(1e-5, annotated=is_annotated)}
errors = []
for label, gate in gates.items():
    circuit = QuantumCircuit(2)
    circuit.h(0)
    for _ in range(GATE_COUNT):
        circuit.append(gate, [0, 1])
    expected, value = (
        float(estimator.run([(circuit, "IY")]).result()[0].data.evs)
        for estimator in (StatevectorEstimator(), Estimator(threads=1))
    )
    errors.append(abs(value - expected))
    print(f"{GATE_COUNT} x {label}: value {value:.3e}, StatevectorEstimator {expected:.3e}")
sys.exit(0 if max(errors) < 1e-9 else 1)
