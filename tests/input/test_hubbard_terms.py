"""Further terms, quantities and lattices of the Hubbard model, against state vectors under the same Trotter steps."""

import json

import numpy as np
import openfermion
import pytest
from numpy.testing import assert_allclose
from openfermion import FermionOperator
from scipy.sparse.linalg import expm_multiply
from test_hubbard_model import make_bilinear, make_double_occupancy, make_spin

HUBBARD = {"type": "hubbard", "interaction": 3, "time_step": 0.3, "steps": 2}
PROJECTORS = {"up": np.diag([1, 0]), "down": np.diag([0, 1])}
HEIGHT = np.sqrt(3) / 2
# For each lattice, its layers of bonds as (direction, displacement, pairs of sites), and the signs of the Neel state.
LATTICES = {
    "chain": ({"size": [1, 3]}, [(0, (1, 0), [(0, 1)]), (0, (1, 0), [(1, 2)])], [1, -1, 1]),
    "ring": (
        {"size": [1, 4], "boundary": "periodic"},
        [(0, (1, 0), [(0, 1), (2, 3)]), (0, (1, 0), [(1, 2), (3, 0)])],
        [1, -1, 1, -1],
    ),
    "square": ({"size": [2, 2]}, [(0, (1, 0), [(0, 1), (2, 3)]), (1, (0, 1), [(0, 2), (1, 3)])], [1, -1, -1, 1]),
    "kagome": (
        {"lattice": "kagome", "size": [1, 3]},
        [(0, (1, 0), [(0, 2)]), (1, (0.5, HEIGHT), [(0, 1)]), (2, (-0.5, HEIGHT), [(2, 1)])],
        [1, -1, 1],
    ),
}


def add_operators(operators):
    return sum(operators, FermionOperator())


def make_layers(model, bond_layers, site_count):
    layers, on_site_layer = [], FermionOperator()
    for direction, _, pairs in bond_layers:
        hops = add_operators(make_bilinear(i, j) + make_bilinear(j, i) for i, j in pairs)
        layers.append(-model["hopping"][direction] * hops)
        products = add_operators(make_bilinear(i, i) * make_bilinear(j, j) for i, j in pairs)
        on_site_layer += model["neighbor_interaction"] * products
    for site in range(site_count):
        on_site_layer += float(np.broadcast_to(model["interaction"], site_count)[site]) * make_double_occupancy(site)
        on_site_layer -= float(np.broadcast_to(model["zeeman_field"], site_count)[site]) * make_spin(site, "z")
        for spin, projector in PROJECTORS.items():
            on_site_layer += model["potentials"][spin][site] * make_bilinear(site, site, projector)
    return [*layers, on_site_layer]


def list_quantities(model, bond_layers, signs):
    def make_current(axis, spin_matrix):
        return add_operators(
            1j
            * model["hopping"][direction]
            * displacement[axis]
            * (make_bilinear(j, i, spin_matrix) - make_bilinear(i, j, spin_matrix))
            for direction, displacement, pairs in bond_layers
            for i, j in pairs
        )

    def make_dot_product(first, second):
        return add_operators(make_spin(first, axis) * make_spin(second, axis) for axis in "xyz")

    staggered_spins = [sign * make_spin(site, "z") for site, sign in enumerate(signs)]
    quantities = [
        ({"quantity": "energy"}, add_operators(make_layers(model, bond_layers, len(signs)))),
        ({"quantity": "hole_density", "site": 1}, FermionOperator("2 2^ 3 3^")),
        ({"quantity": "staggered_magnetization"}, add_operators(staggered_spins) / len(signs)),
        ({"quantity": "staggered_magnetization", "site": 1}, staggered_spins[1]),
        ({"quantity": "spin_dot_product", "sites": [2, 0]}, make_dot_product(2, 0)),
        ({"quantity": "spin_dot_product", "sites": [1, 1]}, make_dot_product(1, 1)),
        ({"quantity": "total_current", "axis": "x"}, make_current(0, np.eye(2))),
    ]
    if any(displacement[1] for _, displacement, _ in bond_layers):
        quantities.append(({"quantity": "total_current", "axis": "y", "spin": "up"}, make_current(1, PROJECTORS["up"])))
    return quantities


def evolve_states(model, layers, modes, mode_count):
    """Return the state after each step."""
    matrices = [openfermion.get_sparse_operator(layer, mode_count) for layer in layers]
    states = [openfermion.jw_configuration_state(modes, mode_count).astype(complex)]
    for _ in range(model["steps"]):
        state = states[-1]
        for matrix in matrices:
            state = expm_multiply(-1j * model["time_step"] * matrix, state)
        states.append(state)
    return states[1:]


def build_model(lattice_name, has_site_lists):
    fields, bond_layers, signs = LATTICES[lattice_name]
    count = len(signs)
    model = HUBBARD | fields | {"hopping": [0.9, -0.4, 0.6][: 3 if lattice_name == "kagome" else 2]}
    model |= {
        "interaction": [3, -1, 2.5, 3][:count] if has_site_lists else 3,
        "neighbor_interaction": 1.3,
        "zeeman_field": [0.7, -0.2, 0, 1.1][:count] if has_site_lists else 0.7,
        "potentials": {"up": [0.3, 0, -0.8, 0.5][:count], "down": [0, 1.2, 0.4, 0][:count]},
        "occupations": {"up": [0], "down": [0, 2]},
    }
    return model, bond_layers, signs


@pytest.mark.parametrize(
    ("lattice_name", "has_site_lists"), [("chain", False), ("ring", False), ("square", True), ("kagome", True)]
)
def test_quantities_equal_state_vector(compute_points, lattice_name, has_site_lists):
    model, bond_layers, signs = build_model(lattice_name, has_site_lists)
    mode_count = 2 * len(signs)
    states = evolve_states(model, make_layers(model, bond_layers, len(signs)), [0, 1, 5], mode_count)
    observables, operators = zip(*list_quantities(model, bond_layers, signs), strict=True)
    for point, operator in zip(compute_points(model=model, observables=observables), operators, strict=True):
        matrix = openfermion.get_sparse_operator(operator, mode_count)
        expected = [np.vdot(state, matrix @ state).real for state in states]
        assert np.abs(expected).max() > 1e-3, point["observable"]
        assert_allclose(point["values"][0], expected, rtol=0, atol=1e-12, err_msg=point["observable"])


def test_green_function_has_the_phase_of_all_interactions(compute_points):
    """Unlike the other values, it depends on the potential that all sites share."""
    model, bond_layers, _ = build_model("chain", has_site_lists=True)
    layers = make_layers(model, bond_layers, 3)
    annihilator = openfermion.get_sparse_operator(FermionOperator("4"), 6)
    # The created mode 2 is preceded by two occupied ones, so its sign is positive.
    pairs = zip(evolve_states(model, layers, [0, 1, 5], 6), evolve_states(model, layers, [0, 1, 2, 5], 6), strict=True)
    expected = [np.vdot(state, annihilator @ excited_state) for state, excited_state in pairs]
    (point,) = compute_points(model=model, observable={"correlator": "green", "source": 2, "probes": [1]})
    assert_allclose(np.array(point["values"][0]) + 1j * np.array(point["imaginary_values"][0]), expected, atol=1e-12)


def test_parameters_equal_constant_coefficients(compute_points):
    def make_model(first, second):
        fields = {"interaction": [first, 2, second], "neighbor_interaction": second, "zeeman_field": [first, 0, 0]}
        return HUBBARD | fields | {"size": [1, 3], "hopping": [second, 1], "steps": 3}

    observable = {"quantity": "hole_density", "site": 0}
    model = make_model({"parameter": "a"}, {"parameter": "b"})
    points = compute_points(model=model, observable=observable, parameters=[{"a": 4, "b": 1}, {"a": -1, "b": 0.5}])
    for point in points:
        (expected,) = compute_points(model=make_model(*point["parameters"].values()), observable=observable)
        assert_allclose(point["values"], expected["values"], rtol=0, atol=1e-12)


@pytest.mark.parametrize(
    ("fields", "min_orbit_size"),
    [
        ({"neighbor_interaction": 1}, 16),
        ({"hopping": [1, 0.5]}, 16),
        ({"lattice": "kagome", "size": [3, 9]}, 9),
    ],
)
def test_torus_keeps_its_symmetries(run_job_text, fields, min_orbit_size):
    model = HUBBARD | {"size": [4, 4], "boundary": "periodic", "time_step": 0.1, "steps": 3} | fields
    job = {"model": model, "observable": {"quantity": "hole_density"}, "truncation": {"cutoff": 1e-4}}
    statistics = json.loads(run_job_text(json.dumps(job)).stdout)["statistics"]
    assert statistics["peak_term_count"] > min_orbit_size * statistics["peak_stored_term_count"]


TRIANGLE = {"sites": 4, "bonds": [[0, 1], [1, 2], [0, 2], [0, 3]], "occupations": {"up": [0], "down": []}}


@pytest.mark.parametrize(
    ("fields", "observable", "message"),
    [
        ({"hopping": [1, 1, 1]}, None, "model.hopping: expected an array of length 2"),
        (TRIANGLE | {"hopping": [1]}, None, "model.hopping: expected one value"),
        ({"interaction": [1, 2]}, None, "model.interaction: expected an array of length 4"),
        ({"zeeman_field": [0, 0, 1]}, None, "model.zeeman_field: expected an array of length 4"),
        ({"neighbor_interaction": [1]}, None, "model.neighbor_interaction: expected a number"),
        ({"potentials": {"up": [0] * 4}}, None, 'model.potentials: missing field "down"'),
        ({"lattice": "kagome"}, None, "model.size: a kagome lattice has 3 columns for each unit cell, got 2"),
        ({}, {"quantity": "total_current"}, 'observable: missing field "axis"'),
        ({}, {"quantity": "total_current", "axis": "z"}, "observable.axis: expected an axis along which"),
        (TRIANGLE, {"quantity": "staggered_magnetization"}, "requires bonds that form a bipartite graph"),
    ],
)
def test_invalid_field(run_job_text, fields, observable, message):
    model = HUBBARD | ({} if "bonds" in fields else {"size": [2, 2]}) | fields
    job = {"model": model, "observable": observable or {"quantity": "density"}, "truncation": {"cutoff": 0}}
    process = run_job_text(json.dumps(job))
    assert process.returncode == 2
    assert message in process.stderr
