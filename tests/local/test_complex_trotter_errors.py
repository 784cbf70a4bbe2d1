"""`trotter_errors` of a correlator is a distance in the complex plane (bug 1125)."""

import numpy as np
import pytest


def get_complex_values(point):
    return np.array(point["values"][0]) + 1j * np.array(point["imaginary_values"][0])


@pytest.mark.parametrize("probe", [1, 2], ids=["imaginary", "real"])
def test_trotter_error_is_the_distance_from_a_small_time_step(run_job, probe):
    """With particle-hole symmetry, the Green's function is imaginary at odd distances and real at even ones."""
    step_count, time_step, division_count = 4, 0.25, 16
    model = {"type": "hubbard", "size": [1, 3], "interaction": 4, "potentials": [-2] * 3, "order": 2}
    model["occupations"] = {"densities": {"up": 0.5, "down": 0.5}}
    job = {"observable": {"correlator": "green", "source": 0, "probes": [probe], "kind": "anticommutator"}}
    coarse_model = model | {"time_step": time_step, "steps": step_count}
    fine_model = model | {"time_step": time_step / division_count, "steps": step_count * division_count}
    (point,) = run_job(job | {"model": coarse_model, "accuracy": {"tolerance": 1e-5, "trotter_error": True}})["points"]
    (fine_point,) = run_job(job | {"model": fine_model, "truncation": {"cutoff": 0}})["points"]
    expected = get_complex_values(fine_point)[division_count - 1 :: division_count]
    distance = np.max(np.abs(get_complex_values(point) - expected))
    assert distance > 1e-3
    assert point["trotter_errors"][0][-1] == pytest.approx(distance, rel=0.2)
