# Bug 80: fixed
"""A Qiskit subcircuit that is named "measure", "delay", "barrier" or "reset" is treated as that instruction.

Its gates are dropped without an error, and the Estimator differs from Qiskit's state vector at cutoff 0. Each value
must equal that of StatevectorEstimator; a rejection is a fault too. With --control, the names have the suffix "_block".
"""

import sys

from qiskit import QuantumCircuit
from qiskit.primitives import StatevectorEstimator

from paulimesh import PaulimeshError
from paulimesh.estimator import Estimator

mismatch_count = 0
for name in ("measure", "delay", "barrier", "reset"):
    subcircuit = QuantumCircuit(2, name=name + "_block" * ("--control" in sys.argv))
    subcircuit.h(0)
    subcircuit.rzz(0.7, 0, 1)
    circuit = QuantumCircuit(2)
    circuit.ry(0.4, [0, 1])
    circuit.append(subcircuit, [0, 1])
    expected = float(StatevectorEstimator().run([(circuit, "IZ")]).result()[0].data.evs)
    try:
        value = float(Estimator(threads=1).run([(circuit, "IZ")]).result()[0].data.evs)
    except PaulimeshError as error:
        mismatch_count += 1
        print(f'"{subcircuit.name}": {error!r}')
        continue
    mismatch_count += not abs(value - expected) <= 1e-9  # NaN is a mismatch.
    print(f'"{subcircuit.name}": value {value:.6f}, StatevectorEstimator {expected:.6f}')
sys.exit(1 if mismatch_count else 0)
