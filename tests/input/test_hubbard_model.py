"""The Hubbard model of the job file against OpenFermion."""

import numpy as np
import openfermion
import pytest
from numpy.testing import assert_allclose
from openfermion import FermionOperator
from scipy.sparse.linalg import expm_multiply

UP, DOWN = 0, 1
PAULI_MATRICES = {"x": [[0, 1], [1, 0]], "y": [[0, -1j], [1j, 0]], "z": [[1, 0], [0, -1]]}


def make_bilinear(created_site, annihilated_site, spin_matrix=((1, 0), (0, 1))):
    """OpenFermion's mode order is 2 x site + spin, unlike the job file's."""
    operator = FermionOperator()
    for (row, column), element in np.ndenumerate(spin_matrix):
        operator += FermionOperator(((2 * created_site + row, 1), (2 * annihilated_site + column, 0)), complex(element))
    return operator


def make_spin(site, axis):
    return make_bilinear(site, site, PAULI_MATRICES[axis]) / 2


def make_double_occupancy(site):
    return make_bilinear(site, site, np.diag([1, 0])) * make_bilinear(site, site, np.diag([0, 1]))


def make_hamiltonian(model, next_nearest_bonds):
    rows, columns = model["size"]
    periodic = model["boundary"] == "periodic"
    hamiltonian = openfermion.fermi_hubbard(columns, rows, model["hopping"], model["interaction"], periodic=periodic)
    for first, second in next_nearest_bonds:
        hamiltonian -= model["next_hopping"] * (make_bilinear(first, second) + make_bilinear(second, first))
    for site, potential in enumerate(model["potentials"]):
        hamiltonian += potential * make_bilinear(site, site)
    return hamiltonian


def list_quantities(model, hamiltonian):
    site_count = len(model["potentials"])
    current = 1j * model["hopping"] * (make_bilinear(0, 1) - make_bilinear(1, 0))
    return [
        ({"quantity": "energy"}, hamiltonian),
        ({"quantity": "density", "site": [0, 1]}, make_bilinear(1, 1)),
        ({"quantity": "density", "site": 2, "spin": "down"}, make_bilinear(2, 2, np.diag([0, 1]))),
        ({"quantity": "double_occupancy", "site": 3}, make_double_occupancy(3)),
        (
            {"quantity": "double_occupancy"},
            sum(map(make_double_occupancy, range(site_count)), FermionOperator()) / site_count,
        ),
        ({"quantity": "spin", "site": 0}, make_spin(0, "z")),
        ({"quantity": "spin_correlation", "sites": [0, 2]}, make_spin(0, "z") * make_spin(2, "z")),
        ({"quantity": "spin_correlation", "sites": [3, 0], "axis": "x"}, make_spin(3, "x") * make_spin(0, "x")),
        ({"quantity": "spin_correlation", "sites": [1, 1], "axis": "y"}, make_spin(1, "y") * make_spin(1, "y")),
        ({"quantity": "charge_correlation", "sites": [1, 2]}, make_bilinear(1, 1) * make_bilinear(2, 2)),
        ({"quantity": "current", "sites": [1, 0]}, current),
        ({"quantity": "current", "sites": [0, 1]}, -current),
    ]


def compute_exact_values(model, hamiltonian, operators, time):
    mode_count = 2 * len(model["potentials"])
    modes = [2 * site + spin for spin, key in ((UP, "up"), (DOWN, "down")) for site in model["occupations"][key]]
    state = openfermion.jw_configuration_state(modes, mode_count)
    state = expm_multiply(-1j * time * openfermion.get_sparse_operator(hamiltonian, mode_count), state)
    return [
        np.vdot(state, openfermion.get_sparse_operator(operator, mode_count) @ state).real for operator in operators
    ]


@pytest.mark.parametrize(
    ("size", "boundary", "interaction", "next_nearest_bonds", "order"),
    [
        ([2, 2], "open", 4, [(0, 3), (1, 2)], 2),
        ([1, 4], "periodic", -3, [(0, 2), (1, 3)], 1),
    ],
)
@pytest.mark.large
def test_trotter_error_has_expected_order(compute_points, size, boundary, interaction, next_nearest_bonds, order):
    model = {
        "type": "hubbard",
        "size": size,
        "boundary": boundary,
        "hopping": 0.9,
        "next_hopping": -0.35,
        "interaction": interaction,
        "potentials": [0.3, -0.8, 0, 0.5],
        "order": order,
        "occupations": {"up": [0, 3], "down": [0, 1]},
    }
    hamiltonian = make_hamiltonian(model, next_nearest_bonds)
    observables, operators = zip(*list_quantities(model, hamiltonian), strict=True)
    time = 0.2
    expected = compute_exact_values(model, hamiltonian, operators, time)
    errors = []
    for steps in (4, 8):
        points = compute_points(model=model | {"time_step": time / steps, "steps": steps}, observables=observables)
        errors.append(np.array([point["values"][0][-1] for point in points]) - expected)
    assert np.linalg.norm(errors[0]) / np.linalg.norm(errors[1]) == pytest.approx(2**order, rel=0.1)
    # Richardson extrapolation removes the leading error.
    assert_allclose((2**order * errors[1] - errors[0]) / (2**order - 1), 0, atol={1: 3e-3, 2: 1e-5}[order])


def test_periodic_lattice_has_hamiltonian_of_openfermion(compute_points):
    """Without interaction, densities follow from the single-particle part of the Hamiltonian."""
    rows, columns = 3, 4
    site_count = rows * columns
    model = {
        "type": "hubbard",
        "size": [rows, columns],
        "boundary": "periodic",
        "hopping": 1,
        "next_hopping": 0.4,
        "interaction": 0,
        "potentials": np.linspace(-1, 1, site_count).tolist(),
    }
    diagonals = [
        (row * columns + column, (row + 1) % rows * columns + (column + shift) % columns)
        for row, column in np.ndindex(rows, columns)
        for shift in (1, -1)
    ]
    matrix = openfermion.get_quadratic_hamiltonian(make_hamiltonian(model, diagonals)).hermitian_part[::2, ::2]
    neel_up_sites = [row * columns + column for row, column in np.ndindex(rows, columns) if (row + column) % 2 == 0]
    orbitals = expm_multiply(-0.5j * matrix, np.eye(site_count)[:, neel_up_sites])
    points = compute_points(
        model=model | {"time_step": 0.01, "steps": 50, "order": 2},
        observables=[{"quantity": "density", "site": site, "spin": "up"} for site in range(site_count)],
    )
    assert points[3]["observable"] == "density(site=3, spin=up)"
    assert_allclose([point["values"][0][-1] for point in points], np.sum(abs(orbitals) ** 2, axis=1), atol=1e-4)


def test_parameter_sweep_equals_constant_coefficients(compute_points):
    model = {"type": "hubbard", "size": [2, 2], "time_step": 0.1, "steps": 5}
    observable = [{"pauli": "Z3", "coefficient": 1}]
    swept = compute_points(
        model=model | {"interaction": {"parameter": "U"}}, observable=observable, parameters=[{"U": 4}, {"U": -1}]
    )
    assert swept[0]["values"][0][-1] == pytest.approx(-0.4620243175995, abs=1e-11)
    [constant] = compute_points(model=model | {"interaction": -1}, observable=observable)
    assert_allclose(swept[1]["values"], constant["values"], rtol=0, atol=1e-13)
