"""The error bars of a built job include the decomposition error of its exponentials."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import HamiltonianGate, PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp, Statevector
from sample_jobs import build_rotation_job

import paulimesh

HAMILTONIAN, OBSERVABLE = SparsePauliOp(["X", "Z"], [1, 1]), SparsePauliOp("Y", 3)
STEP = QuantumCircuit(1)
STEP.append(PauliEvolutionGate(HAMILTONIAN, 0.3), [0])
CUTOFFS = [1e-3, 2e-3, 4e-3]


def compute_exact_values(step_counts):
    gates = [HamiltonianGate(HAMILTONIAN.to_matrix(), 0.3 * count) for count in step_counts]
    return [Statevector.from_label("0").evolve(gate).expectation_value(OBSERVABLE).real for gate in gates]


@pytest.mark.parametrize("accuracy", [{"cutoff": CUTOFFS}, {"tolerance": 0.1}], ids=str)
@pytest.mark.parametrize(
    ("arguments", "step_counts"),
    [
        ({"circuit": STEP, "repeat": 3}, [1, 2, 3]),
        ({"circuit": STEP, "repeat": 3, "output_steps": [1, 3]}, [1, 3]),
        ({"circuit": QuantumCircuit(1), "prepare": STEP}, [1]),
        ({"circuit": STEP, "prepare": STEP, "repeat": 2, "output_steps": [2]}, [3]),
    ],
)
def test_bar_covers_the_decomposition_error(arguments, step_counts, accuracy, cluster):
    result = paulimesh.run(paulimesh.build_job(observable=OBSERVABLE, **arguments, **accuracy), cluster)
    estimates, bars = (array.ravel()[: len(step_counts)] for array in (result.estimates, result.errors))
    errors = np.abs(estimates - compute_exact_values(step_counts))
    assert errors.min() > 1e-9
    assert np.all(errors <= bars)
    assert bars.max() < 2e-4


def test_norm_error_can_miss_the_tolerance():
    job = build_rotation_job(truncation={}, accuracy={"tolerance": 0.05})
    job["circuit"]["norm_error"] = 0.01
    with pytest.warns(paulimesh.AccuracyWarning, match="2 of 4 repetitions; norm_error"):
        result = paulimesh.run(job)
    np.testing.assert_allclose(result.errors.ravel(), [0.02, 0.04, 0.06, 0.08], rtol=0, atol=1e-5)
    job["accuracy"]["tolerance"] = 0.1
    assert paulimesh.run(job).points[0].stop_reason == "tolerance"


def test_gradient_bar_covers_the_decomposition_error():
    scale, rotation = 1e5, QuantumCircuit(1)
    rotation.rx(scale * Parameter("a"), 0)
    job = paulimesh.build_job([STEP, rotation], OBSERVABLE, tolerance=1, parameters=[0], gradient=True)
    with pytest.warns(paulimesh.AccuracyWarning, match="not for the derivatives; norm_error"):
        result = paulimesh.run(job)
    state = Statevector.from_label("0").evolve(HamiltonianGate(HAMILTONIAN.to_matrix(), 0.3))
    expected = scale * state.evolve(rotation.assign_parameters([np.pi / 2 / scale])).expectation_value(OBSERVABLE).real
    assert abs(result.gradients[0, 0, 0] - expected) <= result.gradient_errors[0, 0, 0]


@pytest.mark.parametrize("output_steps", [{}, {"output_steps": [3]}], ids=str)
def test_gradient_bar_counts_the_scales_of_openqasm_gates_and_of_the_preparation(output_steps, cluster):
    source = "input float a; input float b; qubit q; rx(50 * a) q; rz(b) q; ry(50 * a) q;"
    job = {
        "qubits": 1,
        "prepare": {"gates": [{"pauli": "Y0", "parameter": "b", "scale": 7}], "norm_error": 0.002},
        "circuit": {"qasm_source": source, "repeat": 3, "norm_error": 0.001} | output_steps,
        "initial_states": ["0"],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "parameters": [{"a": 0.01, "b": 0.3}],
        "gradient": True,
        "truncation": {"cutoff": [1e-12, 1e-11]},
    }
    value_error = 2 * (0.002 + 3 * 0.001)
    expected = [value_error * 3 * 2 * 50, value_error * (7 + 3)]
    result = paulimesh.run(job, cluster)
    np.testing.assert_allclose(result.gradient_errors.reshape(-1, 2)[0], expected, rtol=1e-3)
