"""Thin lattices, extreme potentials and OpenQASM programs that have one right value or none."""

import itertools
import json

import numpy as np
import pytest

STEP = {"time_step": 0.1, "steps": 1}
Z_OBSERVABLE = [{"pauli": "Z0", "coefficient": 1}]


def get_position(lattice, row, column):
    if lattice == "triangular":
        return column + row / 2, row * np.sqrt(3) / 2
    if lattice == "honeycomb":
        return column * np.sqrt(3) / 2, 1.5 * row + 0.5 * ((row + column) % 2 == 0)
    return column, row


@pytest.mark.parametrize("lattice", ["square", "triangular", "honeycomb"])
@pytest.mark.parametrize("size", [[1, 5], [5, 1], [2, 3], [3, 2]], ids=str)
def test_next_nearest_bonds_have_the_second_smallest_distance(compute_points, lattice, size):
    positions = [get_position(lattice, *site) for site in itertools.product(*map(range, size))]
    distances = [round(np.hypot(*np.subtract(*pair)), 6) for pair in itertools.combinations(positions, 2)]
    model = {"type": "heisenberg", "lattice": lattice, "size": size, "coupling": 0, "next_coupling": 4, **STEP}
    (point,) = compute_points(model=model, initial_states=["0" * len(positions)], observable={"quantity": "energy"})
    assert point["values"][0][0] == pytest.approx(distances.count(sorted(set(distances))[1]))


@pytest.mark.parametrize("size", [[2, 2], [2, 4], [4, 2], [3, 3]], ids=str)
def test_triangular_torus_has_one_bond_for_each_pair_of_neighbors(compute_points, size):
    pairs = {
        frozenset([(row, column), ((row + shift[0]) % size[0], (column + shift[1]) % size[1])])
        for row, column in itertools.product(*map(range, size))
        for shift in ((0, 1), (1, 0), (1, -1))
    }
    model = {"type": "heisenberg", "lattice": "triangular", "size": size, "boundary": "periodic", "coupling": 4}
    model |= STEP | {"output_steps": [0]}
    (point,) = compute_points(model=model, initial_states=["0" * size[0] * size[1]], observable={"quantity": "energy"})
    assert point["values"][0][0] == pytest.approx(len(pairs))


@pytest.mark.parametrize(("offset", "wall"), [(0, 1e12), (0, 1e90), (1e12, 1e14), (-1e13, 1e13)])
def test_fermi_sea_beside_a_large_potential(compute_points, offset, wall):
    model = {"type": "hubbard", "size": [1, 6], "interaction": 0, "time_step": 0.1, "steps": 2, "output_steps": [0]}
    model["potentials"] = [{"values": [offset + wall * (site >= 4), 0]} for site in range(6)]
    model["occupations"] = {"fermi_sea": {"up": 1, "down": 0}}
    points = compute_points(model=model, observable={"quantity": "density", "site": "all"})
    expected = np.pad(2 / 5 * np.sin(np.pi * np.arange(1, 5) / 5) ** 2, (0, 2))
    np.testing.assert_allclose([point["values"][0][0] for point in points], expected, atol=1e-9)


def test_neel_state_of_a_hamiltonian_follows_its_hopping(compute_points):
    hops = [(0, 1), (2, 3), (0, 2), (1, 3)]
    terms = [{"fermion": f"{a}u^ {b}u", "coefficient": -1} for hop in hops for a, b in (hop, hop[::-1])]
    model = {"type": "hamiltonian", "sites": 4, "terms": terms, "output_steps": [0], **STEP}
    points = compute_points(model=model, observable={"quantity": "density", "site": "all", "spin": "up"})
    assert [point["values"][0][0] for point in points] == [1, 0, 0, 1]


LEGS = [(site, site + 1) for site in (0, 1, 2, 4, 5, 6)]
LADDER = [(site, site + 1) for site in (0, 2, 4, 6)] + [(site, site + 2) for site in range(6)]
DIAGONALS = [(site, site + 3) for site in (0, 2, 4)] + [(site, site + 1) for site in (1, 3, 5)]
CHAIN = [(site, site + 1) for site in range(7)]
NEXT_CHAIN = [(site, site + 2) for site in range(6)]
PARAMETER, RAMP = {"parameter": "j"}, {"values": [0, 1]}
# The groups of site pairs with their coupling, and the sublattices, or None if the state is ambiguous.
NEEL_GRAPHS = {
    "zero rungs": ([(LEGS, 1), ([(site, site + 4) for site in range(4)], 0)], "01011010"),
    "zero diagonals": ([(LADDER, 1), (DIAGONALS, 0)], "01100110"),
    "weak diagonals": ([(LADDER, 1), (DIAGONALS, 0.01)], None),
    "parametric diagonals": ([(LADDER, 1), (DIAGONALS, PARAMETER)], None),
    "ramped diagonals": ([(LADDER, 1), (DIAGONALS, RAMP)], None),
    "weak next neighbors": ([(CHAIN, 1), (NEXT_CHAIN, 0.5)], "01010101"),
    "strong next neighbors": ([(CHAIN, 1), (NEXT_CHAIN, 2)], None),
    "parametric next neighbors": ([(CHAIN, 0.25), (NEXT_CHAIN, PARAMETER)], "01010101"),
}


def build_graph_model(kind, groups):
    pairs = [(first, second, coupling) for group, coupling in groups for first, second in group]
    if kind == "bonds":
        return {"type": "heisenberg", "sites": 8, "bonds": pairs}
    if kind == "hopping":
        terms = [
            {"fermion": f"{target}u^ {source}u", "coefficient": coupling}
            for first, second, coupling in pairs
            for source, target in ((first, second), (second, first))
        ]
        return {"type": "hamiltonian", "sites": 8, "terms": terms}
    terms = [
        {"pauli": f"{axis}{first} {axis}{second}", "coefficient": coupling}
        for first, second, coupling in pairs
        for axis in kind
    ]
    return {"type": "hamiltonian", "qubits": 8, "terms": terms}


@pytest.mark.parametrize(
    ("kind", "graph_name"),
    [
        (kind, name)
        for kind in ("bonds", "hopping", "XYZ", "Z")
        for name, (groups, _) in NEEL_GRAPHS.items()
        if kind != "bonds" or groups[1][1] not in (PARAMETER, RAMP)
    ],
)
def test_neel_state_has_one_rule_for_bonds_and_terms(run_job_text, kind, graph_name):
    groups, expected = NEEL_GRAPHS[graph_name]
    job = {
        "model": build_graph_model(kind, groups) | {"time_step": 0.01, "steps": 2, "output_steps": [0]},
        "observable": {"quantity": "spin", "site": "all"},
        "truncation": {"cutoff": 1e-3},
    }
    if kind != "hopping":
        job["initial_states"] = ["neel"]
    if groups[1][1] == PARAMETER:
        job["parameters"] = [{"j": 0.01}]
    process = run_job_text(json.dumps(job))
    if expected is None:
        assert (process.returncode, "bipartite" in process.stderr) == (2, True)
    else:
        points = json.loads(process.stdout)["points"]
        assert "".join("0" if point["values"][0][0] > 0 else "1" for point in points) == expected


def test_neel_state_of_a_frustrated_graph_is_refused(run_job_text):
    model = {"type": "hubbard", "sites": 4, "bonds": [[0, 1], [0, 3], [1, 3], [2, 3]], "interaction": 4, **STEP}
    process = run_job_text(json.dumps({"model": model, "observable": Z_OBSERVABLE, "truncation": {"cutoff": 0}}))
    assert process.returncode == 2
    assert "bipartite" in process.stderr


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"circuit": {"gates": [{"qasm_source": "OPENQASM 3.0;"}]}}, "neither declares nor uses a qubit"),
        ({"circuit": {"gates": []}, "prepare": {"qasm_source": ""}}, "neither declares nor uses a qubit"),
        ({"circuit": {"qasm_source": "OPENQASM 2.0; qreg q[1]; rx(tau) q[0];"}}, 'unknown name "tau"'),
    ],
)
def test_incomplete_program_is_refused(run_job_text, fields, message):
    job = {"qubits": 1, "initial_states": ["0"], "observable": Z_OBSERVABLE, "truncation": {"cutoff": 0}}
    process = run_job_text(json.dumps(job | fields))
    assert process.returncode == 2
    assert message in process.stderr


def test_root_of_an_odd_power_of_z_is_s(compute_points):
    exponents = range(3, 20000, 82)
    statements = "".join(f"pow(0.5) @ pow({exponent}) @ z q[{index}];" for index, exponent in enumerate(exponents))
    (point,) = compute_points(
        qubits=len(exponents),
        circuit={"qasm_source": f"OPENQASM 3.0; qubit[{len(exponents)}] q; {statements}"},
        initial_states=["+" * len(exponents)],
        observable=[{"pauli": f"Y{index}", "coefficient": 1} for index in range(len(exponents))],
    )
    assert point["values"][0][0] == pytest.approx(len(exponents))


@pytest.mark.parametrize("factor", [1e12, 1e20, 1e90])
@pytest.mark.parametrize("links", [[], [[1, 2]]], ids=["separate", "connected"])
def test_fermi_sea_beside_a_strong_bond(compute_points, factor, links):
    model = {"type": "hubbard", "sites": 4, "bonds": [[0, 1, factor], [2, 3], *links], "potentials": [0, 0, -1, 1]}
    model |= {"interaction": 0, "time_step": 1 / factor, "steps": 1, "output_steps": [0]}
    model["occupations"] = {"fermi_sea": {"up": 2, "down": 0}}
    (point,) = compute_points(model=model, observable={"quantity": "density", "site": 2})
    assert point["values"][0][0] == pytest.approx((1 + np.sqrt(0.5)) / 2, abs=1e-9)


def test_error_for_a_large_angle_names_the_file(run_job_text):
    job = {"qubits": 1, "circuit": {"gates": [{"pauli": "X0", "angle": 2e15}]}, "observable": Z_OBSERVABLE}
    process = run_job_text(json.dumps(job | {"initial_states": ["0"], "truncation": {"cutoff": 0}}))
    assert process.returncode == 2
    assert 'job.json: circuit: the rotation about "X0"' in process.stderr
