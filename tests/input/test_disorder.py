"""Random potentials and fields, against explicit ones and state vectors."""

import json

import numpy as np
import pytest
from numpy.testing import assert_allclose
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, Statevector

STEPS = {"time_step": 0.3, "steps": 3}
HUBBARD = {"type": "hubbard", "size": [1, 3], "interaction": 3, **STEPS}
DENSITY = {"quantity": "density", "site": 0}


def draw_values(half_width, seed, site_count):
    return half_width * np.random.RandomState(seed).uniform(-1, 1, site_count)


def test_ensemble_has_the_bits_of_explicit_potentials(compute_points):
    disorder = {"uniform": {"parameter": "w"}, "seeds": 3, "first_seed": 2**32 - 3}
    points = compute_points(model=HUBBARD | {"disorder": disorder}, observable=DENSITY, parameters=[{"w": 1}, {"w": 3}])
    seeds = range(2**32 - 3, 2**32)
    assert [point["parameters"] for point in points] == [{"w": w, "seed": seed} for w in (1, 3) for seed in seeds]
    for point in points:
        half_width, seed = point["parameters"].values()
        for fields in (
            {"potentials": draw_values(half_width, int(seed), 3).tolist()},
            {"disorder": {"uniform": half_width, "seed": seed}},
        ):
            (expected,) = compute_points(model=HUBBARD | fields, observable=DENSITY)
            assert point["values"] == expected["values"]


def test_random_fields_equal_state_vector(compute_points):
    model = {"type": "heisenberg", "size": [1, 4], "field": 0.4, "disorder": {"uniform": 2, "seeds": 2}, **STEPS}
    observable = {"quantity": "staggered_magnetization"}
    points = compute_points(model=model | {"output_steps": [2, 3]}, initial_states=["neel"], observable=observable)
    operator = SparsePauliOp.from_sparse_list([("Z", [site], (-1) ** site / 8) for site in range(4)], 4)
    assert len(points) == 4
    for point in points:
        seed, time = point["parameters"].values()
        step = QuantumCircuit(4)
        for site in (0, 2, 1):
            for apply_gate in (step.rxx, step.ryy, step.rzz):
                apply_gate(STEPS["time_step"] / 2, site, site + 1)
        for site, field in enumerate(0.4 + draw_values(2, int(seed), 4)):
            step.rz(-STEPS["time_step"] * field, site)
        state = Statevector.from_label("1010").evolve(step.repeat(round(time / STEPS["time_step"])))
        assert_allclose(point["values"], [[state.expectation_value(operator).real]], rtol=0, atol=1e-12)


def test_fermi_sea_has_the_potentials_of_each_spin(compute_points):
    fields = {"zeeman_field": [1, 0, -2], "disorder": {"uniform": 1.5, "seed": 4}, "hopping": [0.7, 1]}
    model = HUBBARD | fields | {"occupations": {"fermi_sea": {"up": 1, "down": 2}}, "output_steps": [0]}
    for spin, sign, particle_count in (("up", -1, 1), ("down", 1, 2)):
        matrix = np.diag(draw_values(1.5, 4, 3) + sign / 2 * np.array([1, 0, -2])) - 0.7 * np.eye(3, k=-1)
        expected = np.sum(np.linalg.eigh(matrix)[1][:, :particle_count] ** 2, axis=1)
        points = compute_points(model=model, observable={"quantity": "density", "site": "all", "spin": spin})
        assert_allclose([point["values"][0][0] for point in points], expected, rtol=0, atol=1e-12)


ENSEMBLE = {"uniform": 1, "seeds": 2}


@pytest.mark.parametrize(
    ("disorder", "fields", "message"),
    [
        ({"uniform": -1, "seed": 0}, {}, "model.disorder.uniform: expected"),
        ({"uniform": 1}, {}, "model.disorder: "),
        ({"uniform": 1, "seed": 0, "first_seed": 1}, {}, "first_seed"),
        (ENSEMBLE | {"seeds": 0}, {}, "model.disorder.seeds: expected"),
        (ENSEMBLE | {"first_seed": 2**32 - 1}, {}, "model.disorder.first_seed: expected"),
        (ENSEMBLE, {"gradient": True}, 'model.disorder.seeds: an ensemble conflicts with "gradient"'),
        (ENSEMBLE | {"uniform": {"parameter": "seed"}}, {"parameters": [{"seed": 1}]}, "rename that one"),
        (
            {"uniform": {"parameter": "w"}, "seeds": 100_000},
            {"parameters": [{"w": 1}, {"w": 2}]},
            "model.disorder.seeds: 2 parameter points x 100000 seeds exceed the limit",
        ),
    ],
)
def test_invalid_disorder(run_job_text, disorder, fields, message):
    job = {"model": HUBBARD | {"disorder": disorder}, "observable": DENSITY, "truncation": {"cutoff": 0}} | fields
    process = run_job_text(json.dumps(job))
    assert process.returncode == 2
    assert message in process.stderr
