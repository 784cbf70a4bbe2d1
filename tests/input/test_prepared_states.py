"""Compares the values after each step with those of density matrices."""

import itertools
import json
from functools import reduce

import numpy as np
import openfermion
import pytest
from openfermion import FermionOperator, get_sparse_operator
from qiskit import QuantumCircuit, qasm2
from qiskit.circuit.library import XXPlusYYGate
from qiskit.circuit.random import random_circuit, random_clifford_circuit
from qiskit.quantum_info import DensityMatrix, Operator, SparsePauliOp, Statevector, random_pauli_list
from qiskit_reference import list_terms, make_random_problem

REPEAT = 3


def format_circuit(circuit):
    return {"qasm_source": qasm2.dumps(circuit)}


def compute_series(state, step, observable):
    values = []
    for _ in range(REPEAT):
        state = state.evolve(step)
        values.append(state.expectation_value(observable).real)
    return values


@pytest.fixture
def check_states(compute_points):
    """Return a function that compares job fields with reference states, under a random circuit and observable."""

    def check(references, **fields):
        count = references[0].num_qubits
        step = random_circuit(count, 3, seed=1)
        observable, problem = make_random_problem(count)
        (point,) = compute_points(**problem | {"circuit": format_circuit(step) | {"repeat": REPEAT}} | fields)
        np.testing.assert_allclose(
            point["values"], [compute_series(state, step, observable) for state in references], atol=1e-11
        )

    return check


def make_bloch_state(vectors):
    factors = [SparsePauliOp(list("IXYZ"), [1, *vector]).to_matrix() / 2 for vector in vectors]
    return DensityMatrix(reduce(np.kron, factors[::-1]))


def create_particles(orbitals, mode_count):
    """Return the normalized vector for fermionic operators that act on the vacuum, with mode 0 as the highest bit."""
    vector = np.eye(2**mode_count, 1)[:, 0]
    for operator in orbitals:
        vector = get_sparse_operator(operator, mode_count) @ vector
    return vector / np.linalg.norm(vector)


def make_creator(amplitudes, offset=0):
    return sum(FermionOperator(f"{offset + mode}^", complex(value)) for mode, value in enumerate(amplitudes))


def format_orbitals(orbitals):
    return np.stack([orbitals.real, orbitals.imag], axis=-1).tolist()


def test_mixed_product_states(check_states):
    vectors = [[0.3, -0.4, 0.5], [0, 0, -0.2], [0.6, 0.8, 0], [0, 0, 0]]
    references = [
        make_bloch_state(vectors),
        make_bloch_state([[0, 0, 0], [0, 0, -1], [0, 1, 0], [0, 0, 0]]),
        Statevector.from_label("l0+1"),
    ]
    check_states(references, initial_states=[{"bloch": vectors}, "m1rm", "1+0l"])


def test_singlets_of_qubits(check_states):
    circuit = QuantumCircuit(5)
    for first, second in [(0, 3), (4, 1)]:
        circuit.x([first, second])
        circuit.h(first)
        circuit.cx(first, second)
    circuit.h(2)
    check_states([Statevector(circuit)], initial_states=[{"singlets": [[0, 3], [4, 1]], "others": "00+00"}])


def test_triplet_of_qubits(check_states):
    triplet, singlet = (Statevector(np.array([0, 1, sign, 0]) / np.sqrt(2)) for sign in (1, -1))
    check_states([triplet.expand(singlet)], initial_states=[{"triplets": [[0, 1]], "singlets": [[2, 3]]}])


@pytest.mark.parametrize("seed", range(3))
def test_preparation_of_pure_and_mixed_states(check_states, seed):
    preparation = random_circuit(4, 5, seed=seed)
    vectors = [[0.3, -0.4, 0.5]] * 4
    references = [state.evolve(preparation) for state in (Statevector.from_label("l0+1"), make_bloch_state(vectors))]
    check_states(references, initial_states=["1+0l", {"bloch": vectors}], prepare=format_circuit(preparation))


def test_slater_determinant_of_qubits(check_states):
    generator = np.random.default_rng(1)
    orbitals = generator.normal(size=(2, 5)) + 1j * generator.normal(size=(2, 5))
    reference = Statevector(create_particles(map(make_creator, orbitals), 5)).reverse_qargs()
    check_states([reference], initial_states=[{"orbitals": format_orbitals(orbitals)}])


def make_matchgate_circuit(count):
    generator = np.random.default_rng(2)
    circuit = QuantumCircuit(count)
    circuit.x(range(0, count, 3))
    for qubit in [*range(0, count - 1, 2), *range(1, count - 1, 2)] * 3:
        circuit.append(XXPlusYYGate(*generator.normal(size=2)), [qubit, qubit + 1])
        circuit.rxx(generator.normal(), qubit, qubit + 1)
    return circuit


def make_clustered_circuit(count):
    circuit = QuantumCircuit(count)
    for start in range(4):
        circuit.compose(random_circuit(3, 4, seed=start), range(start, 12, 4), inplace=True)
    return circuit.compose(random_clifford_circuit(count, 30, seed=1))


@pytest.mark.parametrize("make_preparation", [make_matchgate_circuit, make_clustered_circuit])
@pytest.mark.parametrize("offset", [0, 57])
def test_preparation_beyond_one_table(compute_points, make_preparation, offset):
    count = 14
    preparation = make_preparation(count)
    step = QuantumCircuit(count)
    step.rx(0.3, range(0, count, 3))
    step.rzz(0.5, range(0, count, 2), range(1, count, 2))
    generator = np.random.default_rng(1)
    labels = [("".join(generator.choice(list("XYZ"), 3)), (start + np.arange(3)) % count, 1) for start in range(300)]
    observable = SparsePauliOp.from_sparse_list(labels, count) + SparsePauliOp(
        random_pauli_list(count, 20, seed=1, phase=False)
    )

    def widen(circuit):
        return format_circuit(QuantumCircuit(offset + count).compose(circuit, range(offset, offset + count)))

    (point,) = compute_points(
        qubits=offset + count,
        prepare=widen(preparation),
        circuit=widen(step) | {"repeat": REPEAT},
        initial_states=["0" * (offset + count)],
        observable=list_terms(observable.apply_layout(range(offset, offset + count), offset + count)),
    )
    expected = compute_series(Statevector(preparation), step, observable)
    assert np.abs(expected).min() > 0.01
    np.testing.assert_allclose(point["values"], [expected], atol=1e-10)


@pytest.mark.parametrize(
    ("count", "layer_count", "labels"),
    [
        (11, 1, ["0" * 11, "01+-rl01+-r", "1" * 11]),
        (11, 30, ["lr-+10lr-+1"]),
        (9, 2, [f"{index:09b}" for index in range(40)]),
    ],
    ids=["three-states", "960-rotations", "forty-states"],
)
def test_preparation_beyond_the_limits_of_tables(compute_points, count, layer_count, labels):
    generator = np.random.default_rng(1)
    preparation, step = QuantumCircuit(count), QuantumCircuit(count)
    for _ in range(layer_count):
        for qubit in range(count):
            preparation.ry(generator.uniform(0.1, 1), qubit)
            preparation.rz(generator.uniform(0.1, 1), qubit)
        for qubit in range(count - 1):
            (preparation.rzx if qubit % 2 else preparation.ryy)(generator.uniform(0.1, 1), qubit, qubit + 1)
        preparation.cx(0, count - 1)
    step.rx(0.3, range(0, count, 3))
    step.rzz(0.5, 0, 1)
    observable = SparsePauliOp(random_pauli_list(count, 50, seed=1, phase=False))
    observable += SparsePauliOp.from_sparse_list([(letter, [3], 1) for letter in "XYZ"], count)
    (point,) = compute_points(
        qubits=count,
        prepare=format_circuit(preparation),
        circuit=format_circuit(step) | {"repeat": REPEAT},
        initial_states=[label[::-1] for label in labels],
        observable=list_terms(observable),
    )
    states = [Statevector.from_label(label).evolve(preparation) for label in labels]
    np.testing.assert_allclose(
        point["values"], [compute_series(state, step, observable) for state in states], atol=1e-11, rtol=0
    )


def test_general_preparation_needs_output_steps(compute_points, run_job_text):
    preparation, step = QuantumCircuit(14), QuantumCircuit(14)
    preparation.ry(0.7, range(14))
    preparation.rzz(0.4, range(13), range(1, 14))
    step.rx(0.3, range(14))
    circuit = format_circuit(step) | {"repeat": REPEAT}
    job = {
        "qubits": 14,
        "prepare": format_circuit(preparation),
        "initial_states": ["0" * 14],
        "observable": [{"pauli": "Z5", "coefficient": 1}],
    }
    process = run_job_text(json.dumps(job | {"circuit": circuit, "truncation": {"cutoff": 0}}))
    assert (process.returncode, '"output_steps"' in process.stderr) == (2, True)
    expected = compute_series(Statevector(preparation), step, SparsePauliOp.from_sparse_list([("Z", [5], 1)], 14))
    points = compute_points(circuit=circuit | {"output_steps": [1, 2, 3]}, **job)
    assert [point["parameters"] for point in points] == [{"repetition": count} for count in (1, 2, 3)]
    np.testing.assert_allclose([point["values"][0][0] for point in points], expected, atol=1e-12)
    assert compute_points(circuit=format_circuit(step), **job)[0]["values"] == [[pytest.approx(expected[0])]]


def test_gradient_in_a_prepared_state(compute_points):
    fields = {
        "qubits": 2,
        "observable": [{"pauli": "Z0 Z1", "coefficient": 1}],
        "parameters": [{"a": 0.2}],
        "gradient": True,
    }
    rotation = {"gates": [{"pauli": "X0", "parameter": "a"}]}
    (point,) = compute_points(
        circuit=rotation | {"repeat": 3},
        initial_states=[{"singlets": [[0, 1]]}, {"bloch": [[0, 0, 0.5]] * 2}],
        **fields,
    )
    assert [gradient["a"] for gradient in point["gradients"]] == pytest.approx(3 * np.sin(0.6) * np.array([1, -0.25]))
    (point,) = compute_points(prepare=rotation, circuit=rotation, initial_states=["00"], **fields)
    assert point["gradients"] == [{"a": pytest.approx(-2 * np.sin(0.4))}]


@pytest.fixture
def check_occupations(compute_points):
    """Return a function that checks a state of a 2x2 Hubbard model. Mode 0 is the highest bit of `reference`."""

    def check(occupations, reference, prepare=None, **model_fields):
        generator = np.random.default_rng(1)
        operator = sum(FermionOperator(f"{i}^ {j}", complex(*generator.normal(size=2))) for i, j in np.ndindex(8, 8))
        operator += sum(
            FermionOperator("{}^ {}^ {} {}".format(*generator.choice(8, 4)), generator.normal()) for _ in range(100)
        )
        operator += FermionOperator("0^ 5^", 1) + FermionOperator("0^", 1)
        operator += openfermion.hermitian_conjugated(operator)
        terms = [
            {
                "fermion": " ".join(f"{mode % 4}{'ud'[mode // 4]}{'^' * action}" for mode, action in key),
                "coefficient": [value.real, value.imag],
            }
            for key, value in operator.terms.items()
        ]
        # Without hopping in the reference, the steps are exact. The hopping of a Fermi sea acts for no time.
        time_step = 0 if model_fields else 0.3
        model = {
            "type": "hubbard",
            "size": [2, 2],
            "hopping": 0,
            "interaction": 2,
            "time_step": time_step,
            "steps": REPEAT,
        }
        fields = {"prepare": prepare} if prepare else {}
        (point,) = compute_points(model=model | {"occupations": occupations} | model_fields, observable=terms, **fields)
        energies = get_sparse_operator(
            sum(FermionOperator(f"{i}^ {i} {i + 4}^ {i + 4}", 2) for i in range(4))
        ).diagonal()
        step = Operator(np.diag(np.exp(-1j * time_step * energies)))
        expected = compute_series(DensityMatrix(reference), step, Operator(get_sparse_operator(operator).toarray()))
        np.testing.assert_allclose(point["values"], [expected], atol=1e-10)

    return check


def make_singlet(first, second):
    return FermionOperator(f"{first}^ {second + 4}^") - FermionOperator(f"{first + 4}^ {second}^")


def test_singlets_of_fermions(check_occupations):
    check_occupations({"singlets": "columnar"}, create_particles([make_singlet(0, 1), make_singlet(2, 3)], 8))
    check_occupations(
        {"singlets": [[[1, 1], 0]], "up": [1]}, create_particles([make_singlet(3, 0), FermionOperator("1^")], 8)
    )


def test_triplets_of_fermions(check_occupations):
    triplet = FermionOperator("3^ 4^") + FermionOperator("7^ 0^")
    check_occupations({"triplets": [[3, 0]], "singlets": [[1, 2]]}, create_particles([triplet, make_singlet(1, 2)], 8))
    doublon = FermionOperator("1^ 5^")
    check_occupations({"triplets": [[0, 3]], "up": [1], "down": [1]}, create_particles([triplet, doublon], 8))


def test_neel_state_with_holes_doublons_and_stripes(compute_points):
    occupations = {"neel": {"stripes": [2], "holes": [[0, 4]], "doublons": [5]}}
    model = {"type": "hubbard", "size": [2, 5], "interaction": 0, "time_step": 0, "steps": 1}
    observables = [{"quantity": "density", "site": "all", "spin": spin} for spin in ("up", "down")]
    points = compute_points(model=model | {"occupations": occupations}, observables=observables)
    up, down = np.reshape([point["values"] for point in points], (2, 10))
    assert "".join("0ud2"[round(index)] for index in up + 2 * down) == "ud0u0" + "2u0du"


def test_densities(check_occupations):
    densities = [0.1, 0.5, 1, 0.3, *[0.25] * 4]
    check_occupations(
        {"densities": {"up": densities[:4], "down": 0.25}}, reduce(np.kron, [np.diag([1 - n, n]) for n in densities])
    )


def test_orbitals_of_both_spins(check_occupations):
    generator = np.random.default_rng(1)
    orbitals = generator.normal(size=(3, 4)) + 1j * generator.normal(size=(3, 4))
    reference = create_particles(
        [make_creator(orbitals[0]), make_creator(orbitals[1]), make_creator(orbitals[2], 4)], 8
    )
    check_occupations(
        {"orbitals": {"up": format_orbitals(orbitals[:2]), "down": format_orbitals(orbitals[2:])}}, reference
    )


def test_fermi_sea(check_occupations):
    hopping = np.zeros((4, 4), dtype=complex)
    hopping[[1, 2, 3, 3], [0, 0, 1, 2]] = [-1, -1, -1, -np.exp(-2j * np.pi * 0.1)]
    orbitals = np.linalg.eigh(hopping + hopping.conj().T).eigenvectors.T
    reference = create_particles(
        [make_creator(orbitals[0]), make_creator(orbitals[1]), make_creator(orbitals[0], 4)], 8
    )
    check_occupations({"fermi_sea": {"up": 2, "down": 1}}, reference, hopping=1, flux=0.1)


def test_open_shell_is_filled_evenly(compute_points):
    model = {
        "type": "hubbard",
        "size": [2, 2],
        "interaction": 0,
        "time_step": 0,
        "steps": 1,
        "occupations": {"fermi_sea": {"up": 2, "down": 0}},
    }
    points = compute_points(model=model, observables=[{"quantity": "energy"}, {"quantity": "density", "site": 1}])
    assert [point["values"][0][0] for point in points] == pytest.approx([-2, 0.5])


def mix_ground_states(hamiltonian, up_count, down_count):
    """Return the equal mixture of the ground states of four sites that have these numbers of fermions."""
    energies, orbitals = np.linalg.eigh(hamiltonian)

    def list_fillings(count, first_mode):
        subsets = [list(subset) for subset in itertools.combinations(range(4), count)]
        return [
            [make_creator(orbitals[:, index], first_mode) for index in subset]
            for subset in subsets
            if energies[subset].sum() < energies[:count].sum() + 1e-9
        ]

    states = [
        create_particles(up + down, 8) for up in list_fillings(up_count, 0) for down in list_fillings(down_count, 4)
    ]
    return np.mean([np.outer(state, state.conj()) for state in states], axis=0)


@pytest.mark.parametrize(("flux", "up_count", "down_count"), [(0, 2, 2), (0, 3, 2), (0.5, 1, 3)])
@pytest.mark.parametrize("spin_angle", [0, 0.7])
def test_open_shells_have_fixed_particle_numbers(check_occupations, flux, up_count, down_count, spin_angle):
    hamiltonian = np.zeros((4, 4), dtype=complex)
    hamiltonian[[1, 2, 3, 3], [0, 0, 1, 2]] = [-1, -1, -1, -np.exp(-2j * np.pi * flux)]
    reference = DensityMatrix(mix_ground_states(hamiltonian, up_count, down_count))
    # This quadratic gate couples the two spins. Mode 0 is the leftmost character of the label.
    generator = SparsePauliOp("IIXZZYII").to_matrix()
    rotation = np.cos(spin_angle / 2) * np.eye(2**8) - 1j * np.sin(spin_angle / 2) * generator
    prepare = {"gates": [{"pauli": "X2 Z3 Z4 Y5", "angle": spin_angle}]} if spin_angle else None
    occupations = {"fermi_sea": {"up": up_count, "down": down_count}}
    check_occupations(occupations, reference.evolve(Operator(rotation)), prepare, hopping=1, flux=flux)


@pytest.mark.parametrize(
    "lattice",
    [
        {"size": [12, 12]},
        {"size": [12, 12], "boundary": "periodic"},
        {"sites": 144, "bonds": list(itertools.combinations(range(144), 2))},
    ],
    ids=["12 orbitals", "22 orbitals", "143 orbitals"],
)
def test_large_open_shell_has_fixed_number_and_parity(compute_points, lattice):
    model = {"type": "hubbard", "interaction": 0, "time_step": 0, "steps": 1, "output_steps": [0], **lattice}
    model["occupations"] = {"fermi_sea": {"up": 72, "down": 71}}

    def compute_sum(paulis):
        (point,) = compute_points(model=model, observable=[{"pauli": pauli, "coefficient": 1} for pauli in paulis])
        return point["values"][0][0]

    # The sum of Z over the modes of spin up is 0 at half filling.
    assert compute_sum(f"Z0 Z{site}" for site in range(1, 144)) == pytest.approx(-1, abs=1e-10)
    assert compute_sum([" ".join(f"Z{mode}" for mode in range(288))]) == pytest.approx(-1, abs=1e-10)


def test_preparation_without_a_definite_particle_number(check_occupations):
    vacuum = np.eye(2**8, 1)[:, 0]
    reference = (vacuum + create_particles([FermionOperator("0^")], 8)) / np.sqrt(2)
    check_occupations({"up": [], "down": []}, reference, prepare={"gates": [{"gate": "h", "qubits": [0]}]})


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (
            {"initial_states": [{"bloch": [[1, 1, 0], [0, 0, 0]]}]},
            "initial_states[0].bloch[0]: expected a vector of length at most 1",
        ),
        ({"initial_states": [{"singlets": [[1, 1]]}]}, "site 1 is repeated"),
        ({"initial_states": [{"orbitals": [[1, 2], [2, 4]]}]}, "linearly dependent"),
        ({"prepare": {"gates": [], "repeat": 2}}, "prepare.repeat: unknown field"),
        ({"prepare": {"qasm_source": "qubit[2] q; measure q;"}}, "further gates follow this program"),
    ],
)
def test_invalid_state(run_job_text, fields, message):
    job = {
        "qubits": 2,
        "circuit": {"gates": []},
        "initial_states": ["00"],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
    }
    process = run_job_text(json.dumps(job | {"truncation": {"cutoff": 0}} | fields))
    assert process.returncode == 2
    assert message in process.stderr


TRAP = {"type": "hubbard", "size": [1, 6], "interaction": 0, "time_step": 0.01, "steps": 2, "output_steps": [0]}


@pytest.mark.parametrize("options", [{}, {"potentials": True}, {"potentials": False}])
def test_fermi_sea_is_the_ground_state_in_the_potentials(compute_points, options):
    potentials = 0.5 * (np.arange(6) - 2.2) ** 2
    model = TRAP | {"potentials": potentials.tolist(), "occupations": {"fermi_sea": {"up": 2, "down": 1} | options}}
    points = compute_points(model=model, observables=[{"quantity": "density", "site": "all"}])
    _, orbitals = np.linalg.eigh(np.diag(potentials) * options.get("potentials", True) - np.eye(6, k=-1))
    np.testing.assert_allclose([point["values"][0][0] for point in points], orbitals[:, :2] ** 2 @ [2, 1])


def test_fermi_sea_without_hopping_fills_the_lowest_potentials(compute_points):
    occupations = {"fermi_sea": {"up": 2, "down": 1}}
    model = TRAP | {"hopping": 0, "potentials": [3, 1, 0, 1, 2, 5], "occupations": occupations}
    points = compute_points(model=model, observables=[{"quantity": "density", "site": "all"}])
    np.testing.assert_allclose([point["values"][0][0] for point in points], [0, 0.5, 2, 0.5, 0, 0], atol=1e-14)


@pytest.mark.parametrize(
    ("model_fields", "fields", "message"),
    [
        ({"occupations": {"neel": {"holes": [1], "doublons": [1]}}}, {}, "neel.doublons[0]: site 1 is repeated"),
        ({"occupations": {"singlets": "columnar", "triplets": [[1, 2]]}}, {}, "triplets: site 1 is repeated"),
        ({}, {"prepare": {"gates": []}}, 'prepare: requires "model.occupations"'),
        (
            {"potentials": [{"parameter": "v"}, 0, 0, 0, 0, 0], "occupations": {"fermi_sea": {"up": 1, "down": 1}}},
            {"parameters": [{"v": 1}, {"v": 2}]},
            "potentials have parameters",
        ),
    ],
)
def test_ambiguous_state_of_a_model_is_refused(run_job_text, model_fields, fields, message):
    job = {"model": TRAP | model_fields, "observable": {"quantity": "density"}, "truncation": {"cutoff": 0}}
    process = run_job_text(json.dumps(job | fields))
    assert process.returncode == 2
    assert message in process.stderr


@pytest.mark.parametrize("output_fields", [{}, {"output_steps": [3]}])
def test_gradient_of_a_preparation_before_several_repetitions(compute_points, output_fields):
    (point,) = compute_points(
        qubits=1,
        prepare={"gates": [{"pauli": "Y0", "parameter": "a"}]},
        circuit={"gates": [{"pauli": "X0", "parameter": "b"}], "repeat": 3} | output_fields,
        parameters=[{"a": 0.4, "b": 0.1}],
        gradient=True,
        observable=[{"pauli": "Z0", "coefficient": 1}],
        initial_states=["0"],
    )
    assert point["values"] == [[pytest.approx(np.cos(0.4) * np.cos(0.3))]]
    assert point["gradients"] == [pytest.approx({"a": -np.sin(0.4) * np.cos(0.3), "b": -3 * np.cos(0.4) * np.sin(0.3)})]
