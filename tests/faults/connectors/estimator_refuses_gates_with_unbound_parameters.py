# Bug 94: fixed
"""The Estimator fails on gates that Qiskit can decompose only after binding, instead of binding each point.

`StatevectorEstimator` evaluates these PUBs. For `RVGate` the exception is Qiskit's CircuitError, not a PaulimeshError.
With --control, the caller binds the parameter.
"""

import sys

from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, Parameter, PowerModifier
from qiskit.circuit.library import RVGate, RZZGate
from qiskit.primitives import StatevectorEstimator

from paulimesh.estimator import Estimator

angle = Parameter("angle")
failure_count = 0
for gate in (RVGate(angle, 0.1, 0.2), AnnotatedOperation(RZZGate(angle), PowerModifier(0.5))):
    circuit = QuantumCircuit(2)
    circuit.ry(0.4, [0, 1])
    circuit.append(gate, range(gate.num_qubits))
    pub = (circuit.assign_parameters([0.7]), "IY") if "--control" in sys.argv else (circuit, "IY", [0.7])
    expected = float(StatevectorEstimator().run([pub]).result()[0].data.evs)
    try:
        value = float(Estimator(threads=1).run([pub]).result()[0].data.evs)
        failure_count += abs(value - expected) > 1e-9
        print(f"{gate.name}: value {value:.6f}, StatevectorEstimator {expected:.6f}")
    except Exception as error:
        failure_count += 1
        print(f"{gate.name}: StatevectorEstimator {expected:.6f}, but {type(error).__name__}: {error}")
sys.exit(1 if failure_count else 0)
