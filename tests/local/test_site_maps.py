"""Site maps that propagate one site of each class of equivalent sites."""

import numpy as np
import pytest
from dense_correlators import DenseHubbardModel

STEPS = {"time_step": 0.2, "steps": 2}
HUBBARD = {"type": "hubbard", "interaction": 4, **STEPS}
RING = HUBBARD | {"size": [1, 4], "boundary": "periodic"}
TORUS = HUBBARD | {"size": [4, 4], "boundary": "periodic"}
POLARON = {"up": [0, 2, 7, 8, 10, 13, 15], "down": [1, 3, 4, 6, 9, 11, 12, 14]}
SPIN_MAP = {"quantity": "spin", "site": "all"}
# The last two have a value for strings with X and Y, whose images have signs.
RING_STATES = [
    {"up": [0, 1], "down": [1]},
    {"densities": {"up": [0.1, 0.5, 1, 0.7], "down": 0.2}},
    {"singlets": [[0, 2]], "up": [1], "down": [1, 3]},
    {"orbitals": {"up": [[1, [0, 2], 3, 0.5], [0, 1, -1, [2, 1]]], "down": [[1, 2, [1, 1], 4]]}},
]


def count_propagations(result):
    return len({point["operator_digest"] for point in result["points"]})


def stack_field(result, field="values"):
    return np.array([point[field] for point in result["points"]])


def assert_map_equals_separate_sites(run_job, job):
    result, expected = run_job(job), run_job(job | {"site_symmetry": False})
    for field in ("observable", "parameters", "finished"):
        assert [point[field] for point in result["points"]] == [point[field] for point in expected["points"]]
    assert result.get("initial_values") == expected.get("initial_values")
    np.testing.assert_allclose(stack_field(result), stack_field(expected), rtol=0, atol=1e-12)
    assert np.ptp(stack_field(result), axis=0).max() > 1e-3
    return result, expected


def test_map_equals_dense_evolution(run_job):
    model = HUBBARD | {"size": [2, 2], "occupations": RING_STATES[:2]}
    observables = [SPIN_MAP, {"quantity": "density", "site": "all", "spin": "up"}]
    result = run_job({"model": model, "observables": observables, "truncation": {"cutoff": 0}})
    dense = DenseHubbardModel(model)
    operators = [dense.make_spin(site) for site in range(4)] + [dense.make_density(site, "up") for site in range(4)]
    states = [dense.make_state(state) for state in model["occupations"]]
    expected = [
        [[np.trace(state @ evolved).real for evolved in series[1:]] for state in states]
        for series in map(dense.evolve_operator, operators)
    ]
    np.testing.assert_allclose(stack_field(result), expected, rtol=0, atol=1e-12)
    assert count_propagations(result) == 2


@pytest.mark.parametrize(
    ("fields", "class_count"),
    [
        ({}, 1),
        ({"order": 2}, 1),
        ({"boundary": "open"}, 2),
        ({"potentials": [1, 0, 1, 0]}, 2),
        ({"potentials": [1, 0.2, 0.5, 0]}, 4),
        # Reflections reverse the field.
        ({"vector_potential": [0.3, 0]}, 2),
        ({"interaction": {"values": [1, 3]}, "output_steps": [1, 2]}, 2),
    ],
)
def test_ring_in_each_kind_of_state(run_job, fields, class_count):
    observables = [SPIN_MAP, {"quantity": "double_occupancy"}, SPIN_MAP | {"axis": "x", "name": "transverse"}]
    job = {"model": RING | {"occupations": RING_STATES} | fields, "observables": observables}
    result, _ = assert_map_equals_separate_sites(run_job, job | {"truncation": {"cutoff": 0}})
    first_map = [point for point in result["points"] if point["observable"].startswith("spin")]
    assert count_propagations({"points": first_map}) == class_count


@pytest.mark.parametrize(
    ("fields", "class_count"),
    [
        ({"type": "heisenberg", "size": [1, 6], "boundary": "periodic", "field": [0.3, 0, 0.2]}, 1),
        # The Hamiltonian of this ring is uniform, but the order of its three layers leaves no symmetry.
        ({"type": "heisenberg", "size": [1, 5], "boundary": "periodic"}, 5),
        # Horizontal and vertical exchanges do not commute, so the diagonal reflection is none.
        ({"type": "heisenberg", "size": [2, 3]}, 3),
        ({"type": "ising", "size": [3, 3], "field": 0.7, "steps": 1}, 3),
        ({"type": "ising", "lattice": "triangular", "size": [2, 3], "field": 0.7}, 3),
        ({"type": "ising", "lattice": "honeycomb", "size": [2, 4], "boundary": "periodic", "field": 0.7}, 1),
        ({"type": "ising", "lattice": "cubic", "size": [2, 2, 2], "field": 0.7}, 1),
    ],
)
def test_spin_lattices(run_job, fields, class_count):
    site_count = np.prod(fields["size"])
    states = ["0+1r0l-10"[:site_count], "011000100"[:site_count]]
    job = {"model": STEPS | fields, "initial_states": states, "observable": SPIN_MAP, "truncation": {"cutoff": 0}}
    assert count_propagations(assert_map_equals_separate_sites(run_job, job)[0]) == class_count


@pytest.mark.parametrize(("boundary", "class_count"), [("periodic", 1), ("open", 21)])
def test_class_counts_of_large_lattice(run_job, boundary, class_count):
    """Singlets across the words of a string check the signs of its images."""
    state = {"singlets": [[0, 1], [63, 64], [66, 78], [127, 139]], "up": [2, 65], "down": [77, 140]}
    model = HUBBARD | {"size": [12, 12], "boundary": boundary, "steps": 1, "occupations": state}
    job = {"model": model, "observable": {"quantity": "double_occupancy", "site": "all"}, "truncation": {"cutoff": 0}}
    result = run_job(job)
    assert count_propagations(result) == class_count
    sites = [0, 1, 64, 77, 78, 139]
    observables = [{"quantity": "double_occupancy", "site": site} for site in sites]
    expected = stack_field(run_job({"model": model, "observables": observables, "truncation": {"cutoff": 0}}))
    np.testing.assert_allclose(stack_field(result)[sites], expected, rtol=0, atol=1e-12)
    assert expected.max() > 0.01


def test_gradients_and_sweeps(run_job):
    model = RING | {"interaction": {"parameter": "u"}, "hopping": {"parameter": "t"}, "occupations": RING_STATES[:2]}
    job = {"model": model, "observable": SPIN_MAP, "truncation": {"cutoff": 0}, "gradient": True}
    results = assert_map_equals_separate_sites(run_job, job | {"parameters": [{"u": 4, "t": 1}, {"u": 2, "t": 0.5}]})
    gradients = [[[list(row.values()) for row in point["gradients"]] for point in item["points"]] for item in results]
    np.testing.assert_allclose(*gradients, rtol=0, atol=1e-12)
    assert count_propagations(results[0]) == 2


@pytest.mark.parametrize(
    "fields",
    [
        {"truncation": {"cutoff": [1e-2, 1e-3]}},
        {"truncation": {"max_terms": 1000}},
        {"accuracy": {"tolerance": 0.01, "trotter_error": True}},
    ],
)
def test_points_have_the_fields_of_the_transformed_states(run_job, fields):
    """The two sublattices of a Neel map are the first site in the state and in its complement."""
    even, odd = [0, 2, 5, 7, 8, 10, 13, 15], POLARON["down"]
    points = run_job({"model": TORUS, "observable": SPIN_MAP} | fields)["points"]
    model = TORUS | {"occupations": [{"up": even, "down": odd}, {"up": odd, "down": even}]}
    expected_points = run_job({"model": model, "observables": [SPIN_MAP | {"site": 0}]} | fields)["points"]
    for site, state in [(0, 0), (1, 1), (15, 0), (14, 1)]:
        for index, expected in enumerate(expected_points):
            rows = {
                key: [value[state]] for key, value in expected.items() if isinstance(value, list) and key != "steps"
            }
            assert points[site * len(expected_points) + index] == expected | rows | {"observable": f"spin(site={site})"}


@pytest.mark.parametrize("fields", [{"truncation": {"cutoff": [3e-2, 1e-2, 3e-3]}}, {"accuracy": {"tolerance": 0.02}}])
def test_error_bars_of_polaron_cover_the_exact_values(run_job, fields):
    model = HUBBARD | {"size": [1, 4], "boundary": "periodic", "steps": 8, "occupations": {"up": [0], "down": [1, 3]}}
    job = {"model": model, "observable": {"quantity": "density", "site": "all"}}
    exact = stack_field(run_job(job | {"truncation": {"cutoff": 0}, "site_symmetry": False}))
    result = run_job(job | fields)
    errors = np.abs(stack_field(result, "estimates") - np.repeat(exact, len(result["points"]) // 4, axis=0))
    assert np.all(errors <= stack_field(result, "errors") + 1e-12)
    assert errors.max() > 1e-6


def test_term_budget_divides_many_states_among_runs(run_job):
    job = {"model": TORUS | {"occupations": POLARON}, "observable": SPIN_MAP, "truncation": {"max_terms": 2000}}
    result, expected = run_job(job), run_job(job | {"site_symmetry": False})
    assert count_propagations(result) == 4
    np.testing.assert_allclose(stack_field(result, "estimates"), stack_field(expected, "estimates"), rtol=0, atol=2e-3)


@pytest.mark.parametrize(
    ("occupations", "run_count"),
    [
        ({"singlets": "columnar"}, 1),
        ({"singlets": [[0, 1], [2, 3], [8, 9], [10, 11]], "up": [4, 6, 12, 14]}, 1),
        ({"singlets": [[0, 1]], "up": [4, 6, 12, 14]}, 4),
        ({"fermi_sea": {"up": 5, "down": 3}}, 1),
        ({"orbitals": {"up": [[1, 1, 0, 0] * 4], "down": [[1, 0, [0, 1], 0] * 4]}}, 1),
        ({"densities": {"up": [0.2, 0.7] * 8, "down": 0.5}}, 1),
    ],
)
def test_equal_transformed_states_are_merged(run_job, occupations, run_count):
    """A run with estimates has at most 4 distinct states."""
    job = {"model": TORUS | {"occupations": occupations, "steps": 1}, "truncation": {"cutoff": [0.1, 0]}}
    job["observable"] = {"quantity": "double_occupancy", "site": "all"}
    result, expected = run_job(job), run_job(job | {"site_symmetry": False, "truncation": {"cutoff": 0}})
    result["points"] = result["points"][1::2]
    np.testing.assert_allclose(stack_field(result), stack_field(expected), rtol=0, atol=1e-12)
    assert count_propagations(result) == run_count


@pytest.mark.parametrize(
    "fields",
    [{"checkpoint": {"keep_operator": True}}, {"symmetry": False}, {"truncation": {"cutoff": 0, "max_weight": 3}}],
)
def test_jobs_that_propagate_each_site(run_job, fields):
    assert (
        count_propagations(run_job({"model": RING, "observable": SPIN_MAP, "truncation": {"cutoff": 0}} | fields)) == 4
    )


def test_export_gives_the_operator_of_the_site(run_job):
    job = {"model": RING, "truncation": {"cutoff": 1e-3}}
    expected = run_job(job | {"observable": SPIN_MAP | {"site": 3}}, subcommand="export")
    assert run_job(job | {"observable": SPIN_MAP}, "--point", 3, subcommand="export") == expected


@pytest.mark.parametrize("density", [0, 0.5])
def test_many_diagonal_states_have_the_bits_of_single_ones(run_job, density):
    """More than 16 states fill one batch of the shared pass and leave a remainder."""
    states = [
        {"densities": {"up": [float(site == index % 16) for site in range(16)], "down": density if index < 16 else 1}}
        if density
        else {"up": [index % 16], "down": list(range(index % 7, 16, 2))}
        for index in range(18)
    ]
    job = {"observable": SPIN_MAP | {"site": 5}, "truncation": {"cutoff": 1e-4}}
    (values,) = stack_field(run_job(job | {"model": TORUS | {"occupations": states}}))
    for first in (4, 15):
        (expected,) = stack_field(run_job(job | {"model": TORUS | {"occupations": states[first : first + 3]}}))
        assert values[first : first + 3].tolist() == expected.tolist()
        assert np.abs(expected).max() > 0.01
