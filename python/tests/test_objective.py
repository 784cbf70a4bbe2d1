import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import ParameterVector
from qiskit.circuit.library import real_amplitudes
from qiskit.quantum_info import DensityMatrix, Kraus, SparsePauliOp, Statevector
from scipy.optimize import minimize

import paulimesh

HAMILTONIAN = SparsePauliOp(["ZZI", "IZZ", "XII", "IXI", "IIX"], [-1, -0.5, -0.7, -0.4, -0.9])
ANSATZ = real_amplitudes(3, reps=3)  # 12 parameters, whose order differs from that of their names as text.
INITIAL_VALUES = np.random.default_rng(1).uniform(-1, 1, ANSATZ.num_parameters)
JOB = paulimesh.build_job(ANSATZ, HAMILTONIAN, cutoff=0, parameters=INITIAL_VALUES)


def compute_energy(values):
    return Statevector(ANSATZ.assign_parameters(values)).expectation_value(HAMILTONIAN).real


def test_gradient_equals_parameter_shift(cluster):
    values = INITIAL_VALUES[::-1]
    value, gradient = paulimesh.Objective(JOB, cluster, threads=1)(values)
    shifts = np.pi / 2 * np.eye(len(values))
    assert value == pytest.approx(compute_energy(values), abs=1e-12)
    expected = [(compute_energy(values + shift) - compute_energy(values - shift)) / 2 for shift in shifts]
    np.testing.assert_allclose(gradient, expected, atol=1e-10)


@pytest.mark.parametrize("settings", [{"cutoff": 0}, {"tolerance": 0.1}], ids=str)
@pytest.mark.parametrize("gamma", [0.05, 0.9])
def test_noisy_gradient_equals_parameter_shift(cluster, gamma, settings):
    circuit = QuantumCircuit(3)
    for instruction in ANSATZ.data:
        circuit.append(instruction)
        if len(instruction.qubits) == 2:
            damping = Kraus([np.diag([1, np.sqrt(1 - gamma)]), np.array([[0, np.sqrt(gamma)], [0, 0]])])
            circuit.append(damping, instruction.qubits[1:])
    assert circuit.count_ops()["kraus"] == 6

    def compute_noisy_energy(values):
        return DensityMatrix(circuit.assign_parameters(values)).expectation_value(HAMILTONIAN).real

    job = paulimesh.build_job(circuit, HAMILTONIAN, parameters=INITIAL_VALUES, **settings)
    objective = paulimesh.Objective(job, cluster, threads=1)
    _, gradient = objective(INITIAL_VALUES)
    expected = [
        (compute_noisy_energy(INITIAL_VALUES + shift) - compute_noisy_energy(INITIAL_VALUES - shift)) / 2
        for shift in np.pi / 2 * np.eye(len(INITIAL_VALUES))
    ]
    max_errors = objective.last_gradient_error if "tolerance" in settings else 0
    assert np.all(np.abs(gradient - expected) <= max_errors + 1e-10)


def test_minimize_finds_the_ground_state():
    objective = paulimesh.Objective(JOB, threads=1)
    np.testing.assert_array_equal(objective.initial_values, INITIAL_VALUES)
    optimum = minimize(objective, objective.initial_values, jac=True)
    assert optimum.fun == pytest.approx(np.linalg.eigvalsh(HAMILTONIAN.to_matrix())[0], abs=1e-6)


def test_accuracy_gives_error_bars():
    job = {key: value for key, value in JOB.items() if key != "truncation"} | {"accuracy": {"tolerance": 0.3}}
    objective = paulimesh.Objective(job, threads=1)
    value, gradient = objective(INITIAL_VALUES)
    exact_value, exact_gradient = paulimesh.Objective(JOB, threads=1)(INITIAL_VALUES)
    assert abs(value - exact_value) <= objective.last_error <= 0.3
    assert np.all(np.abs(gradient - exact_gradient) <= objective.last_gradient_error + 1e-12)


def test_truncation_without_an_error_estimate_warns():
    objective = paulimesh.Objective(JOB | {"truncation": {"cutoff": 0.05}}, threads=1)
    with pytest.warns(paulimesh.AccuracyWarning, match="no error estimate"):
        objective(INITIAL_VALUES)
    assert objective.last_error is None


def test_job_must_define_one_number():
    with pytest.raises(paulimesh.InvalidInputError, match="2 cutoffs"):
        paulimesh.Objective(JOB | {"truncation": {"cutoff": [1e-3, 1e-4]}})


def test_model_must_have_one_initial_state():
    model = {"type": "hubbard", "size": [1, 2], "interaction": {"parameter": "u"}, "time_step": 0.1, "steps": 1}
    job = {"observable": {"quantity": "double_occupancy"}, "truncation": {"cutoff": 0}, "parameters": [{"u": 4}]}
    occupations = {"up": [0], "down": [0]}
    assert paulimesh.Objective(job | {"model": model | {"occupations": occupations}}).parameter_names == ["u"]
    with pytest.raises(paulimesh.InvalidInputError, match="2 initial states"):
        paulimesh.Objective(job | {"model": model | {"occupations": ["neel", occupations]}})


def test_job_must_be_a_dictionary():
    with pytest.raises(paulimesh.InvalidInputError, match=r"dictionary, got 'job\.json'"):
        paulimesh.Objective("job.json")


@pytest.mark.large
def test_minimize_with_a_tolerance_reaches_the_exact_minimum():
    bonds = [(site, site + 1) for site in range(6) if site != 2 and site != 5] + [(0, 3), (1, 4), (2, 5)]
    terms = [("ZZ", bond, -1) for bond in bonds] + [("X", [site], -3) for site in range(6)]
    angles = ParameterVector("p", 6)
    ansatz = QuantumCircuit(6)
    ansatz.h(range(6))
    for layer_index in range(3):
        ansatz.rzz(angles[2 * layer_index], *zip(*bonds, strict=True))
        ansatz.rx(angles[2 * layer_index + 1], range(6))

    def find_minimum(**options):
        job = paulimesh.build_job(ansatz, SparsePauliOp.from_sparse_list(terms, 6), parameters=[-0.1] * 6, **options)
        objective = paulimesh.Objective(job, threads=1)
        return minimize(objective, objective.initial_values, jac=True, method="L-BFGS-B").fun

    assert find_minimum(tolerance=0.02) == pytest.approx(find_minimum(cutoff=0), abs=0.02)


def test_derivative_beyond_the_tolerance_warns():
    hopping = {"parameter": "t", "scale": 10}
    job = {
        "model": {
            "type": "hubbard",
            "size": [1, 5],
            "interaction": 4,
            "time_step": 0.1,
            "steps": 5,
            "hopping": hopping,
        },
        "observable": {"quantity": "double_occupancy", "site": 2},
        "parameters": [{"t": 0.1}],
        "accuracy": {"tolerance": 0.05, "max_terms": 5000},
    }
    objective = paulimesh.Objective(job, threads=1)
    with pytest.warns(paulimesh.AccuracyWarning, match="of a derivative"):
        objective(objective.initial_values)
    assert objective.last_error <= 0.05 < objective.last_gradient_error[0]
