"""Symmetry orbits on large lattices, and their values in Gaussian states."""

import random

import pytest

CENTRAL_SITE_MODELS = {
    "ising": {"type": "ising", "field": 3, "time_step": 0.04, "steps": 4},
    "hubbard": {"type": "hubbard", "interaction": 4, "time_step": 0.04, "steps": 2},
}


@pytest.mark.parametrize(
    ("name", "small_extent", "large_extent", "expected_order"), [("ising", 13, 33, 8), ("hubbard", 12, 24, 16)]
)
def test_layers_of_over_2048_gates_keep_the_group(run_job, name, small_extent, large_extent, expected_order):
    results = []
    for extent in (small_extent, large_extent):
        job = {
            "model": CENTRAL_SITE_MODELS[name] | {"size": [extent, extent]},
            "observable": {"quantity": "spin", "site": [extent // 2] * 2},
            "truncation": {"cutoff": 1e-11},
        }
        results.append(run_job(job | ({"initial_states": ["0" * extent**2]} if name == "ising" else {})))
    assert [result["statistics"]["symmetry_group_order"] for result in results] == [expected_order] * 2
    small_values, large_values = (result["points"][0]["values"][0] for result in results)
    assert large_values == pytest.approx(small_values, abs=1e-8)


@pytest.mark.parametrize(
    "channel", [{"noise": "amplitude_damping", "gamma": 0.05}, {"noise": "depolarizing", "probability": 0.02}]
)
def test_noise_on_over_1024_qubits_keeps_the_mirror(run_job, channel):
    qubits = range(1101)
    layers = [
        [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": 0.05} for qubit in qubits[:-1]],
        [{"pauli": f"X{qubit}", "angle": 0.06} for qubit in qubits],
        # The channels of the observable's neighbors lie at both ends of the layer.
        [channel | {"qubits": [(qubit + 550) % len(qubits)]} for qubit in qubits],
    ]
    job = {
        "qubits": len(qubits),
        "circuit": {"layers": layers, "repeat": 4},
        "observable": [{"pauli": "Z550", "coefficient": 1}],
        "initial_states": ["0+1" * 367],
        "truncation": {"cutoff": 1e-10},
    }
    result = run_job(job)
    assert result["statistics"]["symmetry_group_order"] == 2
    expected = run_job(job | {"truncation": {"cutoff": 0}})
    assert result["points"][0]["values"][0] == pytest.approx(expected["points"][0]["values"][0], abs=1e-8)


def draw_orbitals(count, is_complex):
    generator = random.Random(count)
    draw_amplitude = (lambda: [generator.random(), generator.random()]) if is_complex else generator.random
    return [[draw_amplitude() for _ in range(6)] for _ in range(count)]


@pytest.mark.parametrize("boundary", ["open", "periodic"])
@pytest.mark.parametrize(
    "observable",
    [{"quantity": "spin", "site": 1}, {"quantity": "double_occupancy"}, {"quantity": "density", "site": "all"}],
)
def test_gaussian_states_have_the_values_of_the_full_operator(run_job, boundary, observable):
    # On the ring, the first two seas have open shells.
    occupations = [{"fermi_sea": {"up": up, "down": down}} for up, down in ((2, 3), (4, 2), (3, 1))]
    occupations += [{"orbitals": {"up": draw_orbitals(3, flag), "down": draw_orbitals(2, flag)}} for flag in (0, 1)]
    model = {"type": "hubbard", "size": [1, 6], "boundary": boundary, "interaction": 4, "time_step": 0.1, "steps": 2}
    job = {"model": model | {"occupations": occupations}, "observable": observable}
    result = run_job(job | {"truncation": {"cutoff": 1e-12}})
    assert result["statistics"]["symmetry_group_order"] >= 4
    expected = run_job(job | {"truncation": {"cutoff": 0}, "site_symmetry": False})
    for point, expected_point in zip(result["points"], expected["points"], strict=True):
        for values, expected_values in zip(point["values"], expected_point["values"], strict=True):
            assert values == pytest.approx(expected_values, abs=1e-9)
