import numpy as np
import openfermion
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp

import paulimesh
from paulimesh.mode_order import convert_interleaved_term

STEPS = {"time_step": 0.05, "steps": 4, "order": 2}
HUBBARD = {
    "type": "hubbard",
    "size": [2, 3],
    "interaction": 4,
    "occupations": {"up": [0, 1, 5], "down": [0, 4]},
} | STEPS
HAMILTONIAN = openfermion.fermi_hubbard(3, 2, 1.0, 4.0, periodic=False)
BLOCKED_HAMILTONIAN = openfermion.reorder(HAMILTONIAN, openfermion.up_then_down)


def compute_values(model, observable, cluster=None, **arguments):
    return paulimesh.run(
        paulimesh.build_model_job(model, observable, cutoff=1e-7, **arguments), cluster, threads=1
    ).values


@pytest.mark.parametrize(
    ("operator", "mode_order"),
    [
        (HAMILTONIAN, None),
        (openfermion.get_interaction_operator(HAMILTONIAN), None),
        (openfermion.get_majorana_operator(HAMILTONIAN), None),
        (openfermion.jordan_wigner(HAMILTONIAN), "interleaved"),
        (BLOCKED_HAMILTONIAN, "blocked"),
        (openfermion.jordan_wigner(BLOCKED_HAMILTONIAN), "blocked"),
    ],
)
def test_openfermions_hubbard_hamiltonian_is_the_models_energy(operator, mode_order):
    energies = compute_values(HUBBARD, operator, mode_order=mode_order)
    np.testing.assert_allclose(energies, compute_values(HUBBARD, {"quantity": "energy"}), atol=1e-9)
    np.testing.assert_allclose(energies, 4, atol=0.01)


def test_operator_without_a_mode_order_is_refused():
    with pytest.raises(paulimesh.InvalidInputError, match="mode_order"):
        compute_values(HUBBARD, openfermion.jordan_wigner(HAMILTONIAN))
    terms = paulimesh.build_job(QuantumCircuit(12), HAMILTONIAN, cutoff=0)["observable"]
    with pytest.raises(paulimesh.InvalidInputError, match="without a spin"):
        paulimesh.run({"model": HUBBARD, "observable": terms, "truncation": {"cutoff": 0}})


def test_operator_evolves_as_the_built_in_model():
    observable = openfermion.FermionOperator("2^ 2 9^ 9")
    expected = compute_values(HUBBARD, observable)
    with_spin = {"sites": 6, "terms": HAMILTONIAN, "occupations": HUBBARD["occupations"]} | STEPS
    np.testing.assert_allclose(compute_values(with_spin, observable), expected, atol=5e-4)
    modes = {"qubits": 12, "terms": HAMILTONIAN} | STEPS
    np.testing.assert_allclose(compute_values(modes, observable, initial_states="111000000110"), expected, atol=5e-4)


def test_factors_of_terms_and_a_preparation(cluster):
    terms = [
        (SparsePauliOp("IX"), np.array([1, 2, 3, 4])),
        ({"X0": 0.5}, "a"),
        ("X0", -1),
        {"pauli": "Z1", "coefficient": 1},
    ]
    preparation = QuantumCircuit(2)
    preparation.rx(0.3, 0)
    model = {"qubits": 2, "terms": terms, "output_steps": [2, 4]} | STEPS
    values = compute_values(model, "Z0", cluster, prepare=preparation, parameters={"a": 6})
    np.testing.assert_allclose(values.ravel(), np.cos(0.3 + 0.1 * np.array([3 + 4, 10 + 8])), atol=1e-12)


def test_prepared_state_gives_the_same_points_on_a_cluster(cluster_path):
    model = HUBBARD | {"occupations": [{"singlets": [[0, 3], [1, 2]]}, {"fermi_sea": {"up": 2, "down": 1}}]}
    job = paulimesh.build_model_job(
        model, {"quantity": "double_occupancy"}, cutoff=[1e-3, 1e-4], resources={"workers": 2}
    )
    assert paulimesh.run(job, cluster_path).document["points"] == paulimesh.run(job, threads=1).document["points"]


def test_build_job_applies_its_preparation_once():
    step = QuantumCircuit(2)
    step.rx(0.2, 0)
    job = paulimesh.build_job(step, "Z0", cutoff=0, repeat=3, prepare=step, initial_states={"bloch": [[0, 0, 0.5]] * 2})
    np.testing.assert_allclose(paulimesh.run(job).values.ravel(), 0.5 * np.cos([0.4, 0.6, 0.8]))


def test_interleaved_pauli_strings_match_openfermions_reordering():
    for letters in np.random.default_rng(0).choice(list("IXYZ"), (20, 6)):
        pauli = " ".join(f"{letter}{qubit}" for qubit, letter in enumerate(letters) if letter != "I")
        operator = openfermion.reverse_jordan_wigner(openfermion.QubitOperator(pauli), 6)
        expected = openfermion.jordan_wigner(openfermion.reorder(operator, openfermion.up_then_down, 6))
        assert openfermion.QubitOperator(*convert_interleaved_term(pauli, 1, 6)) == expected


@pytest.mark.parametrize("hopping", [SparsePauliOp(["IXZX", "IYZY"], [-0.5, -0.5]), {"x0z1x2": -0.5, "Y2 Z1 Y0": -0.5}])
@pytest.mark.parametrize("observable", ["Z2", SparsePauliOp("IZII"), openfermion.IsingOperator("Z2")])
def test_mode_order_applies_to_pauli_terms_of_any_type(hopping, observable):
    model = {"sites": 2, "terms": hopping, "occupations": {"up": [0], "down": []}} | STEPS
    assert compute_values(model, observable, mode_order="interleaved")[0, 0, -1] == pytest.approx(np.cos(0.4))


@pytest.mark.parametrize(("terms", "prepare"), [([{"pauli": "Z1", "coefficient": 1}], None), ("Z1", QuantumCircuit(4))])
def test_mode_order_is_refused_where_it_cannot_be_applied(terms, prepare):
    with pytest.raises(paulimesh.InvalidInputError, match="mode_order"):
        compute_values({"sites": 2, "terms": terms} | STEPS, "Z0", mode_order="interleaved", prepare=prepare)


def test_complex_orbitals_carry_a_current():
    orbitals = {"up": np.array([[1, 1j]]) / np.sqrt(2), "down": []}
    model = HUBBARD | {"size": [1, 2], "occupations": {"orbitals": orbitals}}
    density = compute_values(model, {"quantity": "density", "site": 1})[0, 0, -1]
    assert density == pytest.approx((1 + np.sin(0.4)) / 2)


def test_parameter_vector_follows_the_preparation():
    model = {"qubits": 1, "terms": "Z0"} | STEPS
    values = compute_values(model, "Z0", prepare="input float a; qubit q; rx(a) q;", parameters=[0.3])
    np.testing.assert_allclose(values, np.cos(0.3))
