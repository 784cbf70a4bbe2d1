"""Compares models with the exact evolution under Hamiltonians from OpenFermion and Qiskit."""

import itertools
import json

import numpy as np
import openfermion
import pytest
from openfermion import FermionOperator
from qiskit.quantum_info import SparsePauliOp, Statevector
from qiskit_reference import list_terms
from scipy.sparse.linalg import expm_multiply

# The error of these second-order steps is below the tolerance, and far below the effect of any term.
STEPS = {"time_step": 0.01, "steps": 40, "order": 2}
TOLERANCE = 5e-4
HEIGHT = np.sqrt(3) / 2


def list_positions(lattice, size):
    if lattice == "cubic":
        return np.array([point[::-1] for point in np.ndindex(*size)], dtype=float)
    formulas = {
        "square": lambda row, column: (column, row, 0),
        "triangular": lambda row, column: (column + row / 2, row * HEIGHT, 0),
        "honeycomb": lambda row, column: (column * HEIGHT, 1.5 * row + 0.5 * ((row + column) % 2 == 0), 0),
        "kagome": lambda row, column: (
            np.array([(0, 0, 0), (0.5, HEIGHT, 0), (1, 0, 0)][column % 3])
            + np.array([2 * (column // 3) + row, 2 * row * HEIGHT, 0])
        ),
    }
    return np.array([formulas[lattice](*point) for point in np.ndindex(*size)], dtype=float)


def list_pairs(positions, distance):
    pairs = itertools.combinations(range(len(positions)), 2)
    return [(i, j) for i, j in pairs if np.isclose(np.linalg.norm(positions[i] - positions[j]), distance)]


def evolve_state(state, hamiltonians, observable):
    """Return the value after each step."""
    values = []
    for hamiltonian in hamiltonians:
        state = expm_multiply(-1j * STEPS["time_step"] * hamiltonian, state)
        values.append(np.vdot(state, observable @ state).real)
    return values


def make_spin_sum(count, terms):
    return SparsePauliOp.from_sparse_list(terms, count).to_matrix(sparse=True)


@pytest.mark.parametrize(
    ("lattice", "size", "next_distance"),
    [
        ("square", [2, 3], 2**0.5),
        ("triangular", [2, 3], 3**0.5),
        ("honeycomb", [2, 3], 3**0.5),
        ("kagome", [2, 3], 3**0.5),
        ("cubic", [2, 2, 2], 2**0.5),
    ],
)
def test_heisenberg_model(compute_points, lattice, size, next_distance):
    positions = list_positions(lattice, size)
    count = len(positions)
    couplings, field = [1.0, 0.6, -1.3], [0.3, -0.5, 0.8]
    terms = [
        (2 * axis, pair, value / 4)
        for pair in list_pairs(positions, 1)
        for axis, value in zip("XYZ", couplings, strict=True)
    ]
    terms += [(2 * axis, pair, 0.7 / 4) for pair in list_pairs(positions, next_distance) for axis in "XYZ"]
    terms += [(axis, [site], -value / 2) for site in range(count) for axis, value in zip("XYZ", field, strict=True)]
    hamiltonian = make_spin_sum(count, terms)
    symbols = "0+r1-l0+"[:count]
    model = {
        "type": "heisenberg",
        "lattice": lattice,
        "size": size,
        "coupling": couplings,
        "next_coupling": 0.7,
        "field": field,
    }
    points = compute_points(
        model=model | STEPS,
        initial_states=[symbols],
        observables=[{"quantity": "spin", "site": 1, "axis": "y"}, {"quantity": "energy"}],
        truncation={"cutoff": 1e-9},
    )
    for point, observable in zip(points, [make_spin_sum(count, [("Y", [1], 0.5)]), hamiltonian], strict=True):
        expected = evolve_state(Statevector.from_label(symbols[::-1]).data, [hamiltonian] * STEPS["steps"], observable)
        np.testing.assert_allclose(point["values"][0], expected, atol=TOLERANCE)


def test_ising_model_on_listed_bonds_with_a_ramp(compute_points):
    fields = np.linspace(0, 3, STEPS["steps"])
    bonds = [[0, 1], [3, 1, -2], [2, 3, 0.5], [0, 3]]
    model = {
        "type": "ising",
        "sites": 4,
        "bonds": bonds,
        "coupling": {"parameter": "j"},
        "field": [{"values": fields.tolist()}, 0, 0.4],
    }
    points = compute_points(
        model=model | STEPS | {"output_steps": [0, 15, 40]},
        initial_states=["0101"],
        observable={"quantity": "spin_correlation", "sites": [1, 3]},
        parameters=[{"j": 1}, {"j": 2}],
    )
    observable = make_spin_sum(4, [("ZZ", [1, 3], 0.25)])
    for index, coupling in enumerate([1, 2]):
        constant = [("ZZ", bond[:2], -coupling * (bond[2:] or [1])[0]) for bond in bonds] + [
            ("Z", [site], -0.4) for site in range(4)
        ]
        hamiltonians = [make_spin_sum(4, constant + [("X", [site], -field) for site in range(4)]) for field in fields]
        expected = [0.25, *evolve_state(Statevector.from_label("1010").data, hamiltonians, observable)]
        for point, step in zip(points[3 * index : 3 * index + 3], [0, 15, 40], strict=True):
            assert point["parameters"] == {"j": coupling, "time": pytest.approx(step * STEPS["time_step"])}
            assert point["values"] == [[pytest.approx(expected[step], abs=TOLERANCE)]]


def make_hop(source, target, phase, site_count):
    """exp(i phase) c+_target c_source, summed over the spins."""
    return sum(
        FermionOperator(f"{target + offset}^ {source + offset}", np.exp(1j * phase)) for offset in (0, site_count)
    )


def make_hubbard_hamiltonian(hops, site_count):
    hopping = sum(hops.values())
    interaction = sum(
        FermionOperator(f"{site}^ {site} {site + site_count}^ {site + site_count}") for site in range(site_count)
    )
    return openfermion.get_sparse_operator(
        3 * interaction - hopping - openfermion.hermitian_conjugated(hopping), 2 * site_count
    )


@pytest.mark.parametrize(
    ("lattice", "size", "area"),
    [
        ("square", [2, 2], 1),
        ("triangular", [2, 2], HEIGHT / 2),
        ("honeycomb", [2, 3], 3 * HEIGHT),
        ("kagome", [2, 3], HEIGHT / 2),
    ],
)
def test_flux_equals_that_of_the_symmetric_gauge(compute_points, lattice, size, area):
    positions = list_positions(lattice, size)
    count = len(positions)
    field = 2 * np.pi * 0.2 / area
    hops = {
        (i, j): make_hop(i, j, field / 2 * np.cross(positions[i], positions[j])[2], count)
        for i, j in list_pairs(positions, 1)
    }
    current = 1j * (hops[0, 1] - openfermion.hermitian_conjugated(hops[0, 1]))
    steps = STEPS | {"steps": 100}
    model = {
        "type": "hubbard",
        "lattice": lattice,
        "size": size,
        "interaction": 3 * (count == 4),
        "flux": 0.2,
        "occupations": {"up": [0, 3], "down": [2] * (count == 4)},
    }
    (point,) = compute_points(
        model=model | steps, observable={"quantity": "current", "sites": [0, 1]}, truncation={"cutoff": 1e-9}
    )
    state = openfermion.jw_configuration_state([0, 3, count + 2][: 2 + (count == 4)], 2 * count).astype(complex)
    expected = evolve_state(
        state, [make_hubbard_hamiltonian(hops, count)] * 100, openfermion.get_sparse_operator(current, 2 * count)
    )
    np.testing.assert_allclose(point["values"][0], expected, atol=TOLERANCE)


def test_peierls_pulse_and_its_gradient(compute_points):
    pulse = 2 * np.sin(np.linspace(0, 4, STEPS["steps"]))
    model = {
        "type": "hubbard",
        "size": [1, 3],
        "interaction": {"parameter": "u"},
        "vector_potential": [{"values": pulse.tolist()}, 0],
    } | STEPS
    fields = {"model": model, "observable": {"quantity": "double_occupancy", "site": 1}}
    hamiltonians = [
        make_hubbard_hamiltonian({site: make_hop(site, site + 1, phase, 3) for site in range(2)}, 3) for phase in pulse
    ]
    observable = openfermion.get_sparse_operator(FermionOperator("1^ 1 4^ 4"), 6)
    expected = evolve_state(openfermion.jw_configuration_state([0, 2, 4], 6).astype(complex), hamiltonians, observable)[
        -1
    ]
    (point,) = compute_points(parameters=[{"u": 3}], gradient=True, **fields)
    assert point["values"] == [[pytest.approx(expected, abs=TOLERANCE)]]
    lower, upper = (
        entry["values"][0][0] for entry in compute_points(parameters=[{"u": 2.999}, {"u": 3.001}], **fields)
    )
    assert point["gradients"] == [{"u": pytest.approx((upper - lower) / 0.002, rel=1e-5)}]


@pytest.mark.parametrize("order", [1, 2])
def test_random_pauli_hamiltonian_converges_with_its_order(compute_points, order):
    generator = np.random.default_rng(1)
    hamiltonian = SparsePauliOp(
        ["".join(generator.choice(list("IXYZ"), 4)) for _ in range(20)], generator.normal(size=20)
    )
    observable = SparsePauliOp("ZXIY")
    expected = evolve_state(
        Statevector.from_label("0r+1").data, [hamiltonian.to_matrix()] * 40, observable.to_matrix()
    )[-1]
    errors = []
    for count in (100, 200):
        model = {
            "type": "hamiltonian",
            "qubits": 4,
            "terms": list_terms(hamiltonian),
            "time_step": 0.4 / count,
            "steps": count,
            "order": order,
        }
        (point,) = compute_points(model=model, initial_states=["1+r0"], observable=list_terms(observable))
        errors.append(point["values"][0][-1] - expected)
    assert errors[0] / errors[1] == pytest.approx(2**order, rel=0.1)


def test_fermionic_hamiltonian_conserves_the_particle_number_at_large_steps(compute_points):
    terms = [
        ("0^ 2", [1, 0.5]),
        ("2^ 0", [1, -0.5]),
        ("0^ 1^ 2 3", [0.3, 0.4]),
        ("3^ 2^ 1 0", [0.3, -0.4]),
        ("1^ 1 3^ 2", 1),
        ("1^ 1 2^ 3", 1),
    ]
    model = {
        "type": "hamiltonian",
        "qubits": 4,
        "terms": [{"fermion": text, "coefficient": value} for text, value in terms],
    }
    observables = [
        {"name": "number", "terms": [{"fermion": f"{mode}^ {mode}", "coefficient": 1} for mode in range(4)]},
        {"quantity": "density", "site": 0},
    ]
    number, density = compute_points(
        model=model | {"time_step": 0.7, "steps": 3}, initial_states=["1100"], observables=observables
    )
    np.testing.assert_allclose(number["values"], [[2, 2, 2]], atol=1e-12)
    assert density["values"][0][0] < 0.9


HUBBARD = {"type": "hubbard", "size": [3, 3], "interaction": 1, "time_step": 0.1, "steps": 2}
GENERAL = {"type": "hamiltonian", "sites": 2, "time_step": 0.1, "steps": 2}


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        (
            {"observable": [{"fermion": "0^ 0", "coefficient": 1}]},
            'observable[0].fermion: "0^ 0" numbers its modes without a spin',
        ),
        ({"observable": [{"fermion": "0u^ 1u", "coefficient": 1}]}, "observable: the operator is not Hermitian"),
        ({"observable": [{"fermion": "9u^ 9u", "coefficient": 1}]}, "site 9 in"),
        (
            {"model": GENERAL | {"terms": [{"pauli": "X0", "coefficient": [1, {"values": [0, 1]}]}]}},
            "model.terms: the operator is not Hermitian",
        ),
        ({"model": HUBBARD | {"boundary": "periodic", "flux": 0.25}}, "expected a multiple of 1/9"),
        ({"model": HUBBARD | {"boundary": "periodic", "lattice": "honeycomb"}}, "must be even"),
        ({"model": HUBBARD | {"hopping": {"values": [1]}}}, "model.hopping.values: expected an array of length 2"),
        (
            {
                "model": HUBBARD | {"hopping": {"values": [1, 2]}},
                "observable": {"correlator": "current", "source": [0, 1], "probes": "all"},
            },
            "time dependence",
        ),
        ({"model": HUBBARD | {"output_steps": [2, 1]}}, "model.output_steps[1]"),
        (
            {"model": HUBBARD | {"output_steps": [1]}, "checkpoint": {"keep_operator": True}},
            "keep_operator requires equal steps",
        ),
        ({"model": HUBBARD | {"steps": 10**6, "output_steps": [10**6]}}, "separate steps exceed the limit"),
        ({"model": GENERAL | {"type": "hubbard", "interaction": 1, "bonds": [[0, 1], [1, 0]]}}, "list each pair once"),
        (
            {"model": GENERAL | {"type": "ising", "bonds": []}, "initial_states": ["00"]},
            "requires a model of fermions with spin",
        ),
    ],
)
def test_invalid_model(run_job_text, fields, message):
    job = {"model": HUBBARD, "observable": {"quantity": "double_occupancy"}, "truncation": {"cutoff": 1e-3}} | fields
    process = run_job_text(json.dumps(job))
    assert process.returncode == 2
    assert message in process.stderr
