import json
import re
import runpy
from pathlib import Path

import numpy as np
import pytest

import paulimesh

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


def list_blocks(page, heading, language):
    """Return the code blocks in `language` of the second-level section `heading`; there must be at least one."""
    text = (REPOSITORY_DIRECTORY / "docs" / page).read_text()
    section = text.partition(f"\n## {heading}\n")[2].partition("\n## ")[0]
    blocks = re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)
    assert blocks
    return blocks


def test_peierls_pulse():
    values = runpy.run_path(REPOSITORY_DIRECTORY / "examples/peierls_pulse.py")["double_occupancies"]
    # Second-order perturbation theory: each of 3 bonds gives (2 sin(U t / 2) / U)^2.
    assert values[0][0] == pytest.approx(3 * (2 * np.sin(0.4) / 8) ** 2, rel=0.1)
    assert abs(values[3][1] - values[0][1]) > 0.01


def test_prepared_states():
    series = runpy.run_path(REPOSITORY_DIRECTORY / "examples/prepared_states.py")["series"]
    assert [series[name][0] for name in ("Neel", "singlets")] == pytest.approx([-0.25, -0.25], abs=0.015)
    assert -0.03 < series["Fermi sea"][0] < -0.01
    np.testing.assert_allclose(series["infinite temperature"], 0, atol=1e-12)


@pytest.mark.parametrize(
    "text", list_blocks("job-format.md", "Models", "json") + list_blocks("job-format.md", "Initial states", "json")
)
def test_job_in_the_manual(text):
    assert np.abs(paulimesh.run(json.loads(text), threads=1).values).min() > 1e-3


def test_python_in_the_manual():
    variables = {"paulimesh": paulimesh}
    exec("\n".join(list_blocks("python.md", "Models", "python")), variables)
    np.testing.assert_allclose(variables["energies"], 0, atol=0.02)
    assert np.all(np.diff(variables["occupancies"].ravel()) > 0)


def test_openqasm_in_the_manual():
    (program,) = list_blocks("job-format.md", "OpenQASM", "text")
    job = paulimesh.build_job(program, "X1", cutoff=0, initial_states="0+000000", parameters=[0.1])
    assert paulimesh.run(job).values.item() == pytest.approx(np.cos(0.4))


@pytest.mark.parametrize("boundary", ["open", "periodic"])
def test_symmetric_storage_gives_the_values_of_asymmetric_prepared_states(boundary):
    generator = np.random.default_rng(1)
    states = [
        {"singlets": [[0, 4], [5, 6], [9, 15]], "up": [1, 10], "down": [10]},
        {"orbitals": {spin: generator.normal(size=(5, 16)) for spin in ("up", "down")}},
        {"densities": {spin: generator.uniform(size=16) for spin in ("up", "down")}},
    ]
    model = {"type": "hubbard", "size": [4, 4], "boundary": boundary, "interaction": 4, "time_step": 0.05, "steps": 3}
    job = paulimesh.build_model_job(model | {"occupations": states}, {"quantity": "double_occupancy"}, cutoff=1e-6)
    symmetric, full = (paulimesh.run(job | {"symmetry": flag}, threads=2) for flag in (True, False))
    assert symmetric.statistics["peak_stored_term_count"] < full.statistics["peak_stored_term_count"] / 2
    # The two runs truncate differently, by about ten times the cutoff.
    np.testing.assert_allclose(symmetric.values, full.values, atol=5e-5)
