# Bug 172: fixed
"""`build_job` assigns a parameter vector in another order than `circuit.parameters` if `prepare` shares a parameter.

The circuit has the parameters [a, b], and `prepare` uses b. The vector [0.1, 0.9] then sets b = 0.1 and a = 0.9,
without an error. `Result.gradients` is permuted too. With --control, `prepare` uses a. Needs Qiskit, and the
`paulimesh` package on PYTHONPATH.
"""

import sys

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import SparsePauliOp, Statevector

import paulimesh

first_parameter, second_parameter = Parameter("a"), Parameter("b")
circuit, preparation = QuantumCircuit(2), QuantumCircuit(2)
circuit.rzz(first_parameter, 0, 1)
circuit.rx(second_parameter, [0, 1])
preparation.ry(first_parameter if "--control" in sys.argv else second_parameter, [0, 1])
observable, vector = SparsePauliOp(["IX", "ZZ"]), np.array([0.1, 0.9])
composed_circuit = preparation.compose(circuit)
assert list(composed_circuit.parameters) == list(circuit.parameters)


def compute_value(values):
    return Statevector(composed_circuit.assign_parameters(values)).expectation_value(observable).real


job = paulimesh.build_job(circuit, observable, prepare=preparation, parameters=vector, cutoff=0, gradient=True)
result = paulimesh.run(job, threads=1)
value, gradient, expected = result.values[0, 0, -1], result.gradients[0, 0], compute_value(vector)
expected_gradient = [(compute_value(vector + step) - compute_value(vector - step)) / 2e-6 for step in 1e-6 * np.eye(2)]
print(f"parameters {job['parameters'][0]}: value {value:.6f}, Qiskit {expected:.6f}")
print(f"gradient {gradient.round(6)}, Qiskit {np.round(expected_gradient, 6)}")
sys.exit(0 if abs(value - expected) < 1e-9 and np.allclose(gradient, expected_gradient, atol=1e-6) else 1)
