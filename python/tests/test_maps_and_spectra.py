"""Maps, structure factors and spectra of a result, and their plots."""

import runpy
import sys
from pathlib import Path

import numpy as np
import pytest
from matplotlib import pyplot as plt

import paulimesh
from paulimesh import map_plots, plot_command, plots

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
HUBBARD = {"type": "hubbard", "interaction": 4, "time_step": 0.1, "steps": 3}
SPIN_MAP = {"quantity": "spin", "site": "all"}
GREEN = {"correlator": "green", "kind": "anticommutator", "source": 1, "probes": "all"}
EXACT = {"truncation": {"cutoff": 0}}


@pytest.fixture(autouse=True)
def close_figures():
    yield
    plt.close("all")


def run_model(model, observables, **fields):
    return paulimesh.run({"model": HUBBARD | model, "observables": observables} | (fields or EXACT), threads=1)


@pytest.fixture(scope="module")
def ladder():
    states = ["neel", {"up": [1], "down": [1, 5]}]
    model = {"size": [2, 3], "steps": 2, "occupations": states}
    return run_model(model, [SPIN_MAP, {"quantity": "energy"}, {"quantity": "density", "site": "all"}])


def test_map_has_the_points_of_its_sites(ladder):
    densities = ladder.get_map("density", state=1)
    assert densities.dims == ("time", "row", "column")
    assert densities["time"].values.tolist() == [0, 0.1, 0.2]
    assert densities[0].values.tolist() == [[0, 2, 0], [0, 0, 1]]
    assert densities.sel(row=1, column=0)[1:].values.tolist() == ladder.values[7 + 3, 1].tolist()
    assert not densities["error"].any()
    assert ladder.get_map("spin(site=all)")[0].values.tolist() == [[0.5, -0.5, 0.5], [-0.5, 0.5, -0.5]]


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({}, r"name: expected one of \['spin\(site=all\)', 'density\(site=all\)'\], got None"),
        ({"name": "energy"}, "got 'energy'"),
        ({"name": "spin", "state": 2}, "state: expected 0 to 1"),
        ({"name": "spin", "parameter_point": 1}, "parameter_point: expected 0 to 0"),
        ({"name": "spin", "window": "square"}, "window: expected one of"),
        ({"name": "spin", "momenta": [0, 1]}, r"momenta: expected a list of \(qx, qy\)"),
    ],
)
def test_invalid_arguments(ladder, arguments, message):
    with pytest.raises(paulimesh.InvalidInputError, match=message):
        ladder.get_spectrum(**arguments)


def test_map_ends_at_the_last_trusted_time():
    truncation = {"cutoff": [1e-3, 3e-2], "tolerance": 0.02}
    result = run_model({"size": [1, 4], "steps": 20}, [SPIN_MAP], truncation=truncation)
    trusted_count = result.trusted_repetitions[::2].min()
    assert 1 < trusted_count < 20
    spins = result.get_map()
    assert spins.shape == (trusted_count + 1, 1, 4)
    assert spins.values[1:, 0].T.tolist() == result.estimates[::2, 0, :trusted_count].tolist()
    assert spins["error"].values[1:, 0].T.tolist() == result.errors[::2, 0, :trusted_count].tolist()
    assert len(result.get_map(trusted_only=False)) == 21
    assert result.get_spectrum().attrs["max_time"] == pytest.approx(0.1 * trusted_count)


def test_map_without_error_bars_warns():
    result = run_model({"size": [1, 4]}, [SPIN_MAP], truncation={"cutoff": 1e-2})
    with pytest.warns(paulimesh.AccuracyWarning, match="no error estimate"):
        assert np.isnan(result.get_map()["error"][1:]).all()


def test_map_of_a_sweep_with_output_steps():
    model = {"size": [1, 4], "interaction": {"parameter": "u"}}
    fields = EXACT | {"parameters": [{"u": 1}, {"u": 8}]}
    expected = run_model(model, [SPIN_MAP], **fields).get_map(parameter_point=1)
    spins = run_model(model | {"output_steps": [1, 3]}, [SPIN_MAP], **fields).get_map(parameter_point=1)
    assert spins["time"].values.tolist() == [0.1, 0.3]
    np.testing.assert_allclose(spins, expected[[1, 3]], atol=1e-12)
    np.testing.assert_allclose(
        expected, run_model({"size": [1, 4], "interaction": 8}, [SPIN_MAP]).get_map(), atol=1e-12
    )


def test_structure_factor_of_the_neel_state():
    observables = [SPIN_MAP, {"quantity": "spin_correlation", "sites": ["all", "all"]}]
    result = run_model({"size": [2, 4], "boundary": "periodic", "steps": 1}, observables)
    for name, peak in [("spin", 0.5), ("spin_correlation", 8 / 4)]:
        factor = result.get_structure_factor(name)
        assert factor.dims == ("time", "qy", "qx")
        assert complex(factor[0].sel(qx=np.pi, qy=np.pi)) == pytest.approx(peak)
        assert float(abs(factor[0]).sum()) == pytest.approx(peak)
        assert complex(result.get_structure_factor(name, momenta=[[np.pi, np.pi]])[1, 0]) == pytest.approx(
            complex(factor[1, -1, -1])
        )


@pytest.mark.parametrize("window", ["hann", "gaussian", "rectangular"])
def test_free_fermions_have_sharp_lines_of_the_stated_resolution(window):
    """The vector potential makes the band asymmetric, which fixes the sign of the momentum."""
    model = {"size": [1, 8], "boundary": "periodic", "interaction": 0, "vector_potential": [0.4, 0]}
    spectrum = run_model(model | {"time_step": 0.04, "steps": 100, "order": 2}, [GREEN]).get_spectrum(
        frequencies=np.arange(-20, 20, 0.01), window=window
    )[:, 0]
    np.testing.assert_allclose(spectrum.idxmax("frequency"), -2 * np.cos(spectrum["qx"] - 0.4), atol=0.015)
    np.testing.assert_allclose(spectrum.integrate("frequency"), 1, atol=0.01)
    widths = 0.01 * (spectrum > spectrum.max("frequency") / 2).sum("frequency")
    np.testing.assert_allclose(widths, spectrum.attrs["resolution"], atol=0.02)


def test_triangular_lattice_has_its_dispersion():
    model = {"lattice": "triangular", "size": [4, 4], "boundary": "periodic", "interaction": 0, "order": 2}
    result = run_model(model | {"time_step": 0.02, "steps": 25}, [GREEN])
    with pytest.raises(paulimesh.InvalidInputError, match="triangular lattice requires `momenta`"):
        result.get_spectrum()
    momenta = np.array([[0, 0], [np.pi / 2, np.pi / np.sqrt(12)], [np.pi, np.pi / np.sqrt(3)]])
    energies = -2 * np.cos(momenta @ [[1, 0.5, -0.5], [0, np.sqrt(0.75), np.sqrt(0.75)]]).sum(axis=1)
    np.testing.assert_allclose(result.get_structure_factor(momenta=momenta)[-1], np.exp(-0.5j * energies), atol=2e-3)


def test_plots_draw_the_arrays(ladder):
    densities = ladder.get_map("density", state=1)
    panels = map_plots.plot_map_series(densities, times=[0, 0.2]).axes[:2]
    assert [axes.get_title() for axes in panels] == ["Time 0\nexact", "Time 0.2\nexact"]
    np.testing.assert_array_equal(panels[1].collections[0].get_array(), densities[2])
    np.testing.assert_array_equal(
        plots.plot_map(ladder, name="density", state=1).collections[0].get_array(), densities[2]
    )
    spectrum = run_model({"size": [4, 4], "boundary": "periodic", "interaction": 0}, [GREEN]).get_spectrum()
    axes = map_plots.plot_spectrum(spectrum)
    path = [
        spectrum.sel(qx=np.pi / 2 * x, qy=np.pi / 2 * y)
        for x, y in zip((0, 1, 2, 2, 2, 1, 0), (0, 0, 0, 1, 2, 1, 0), strict=True)
    ]
    np.testing.assert_array_equal(axes.collections[0].get_array(), np.transpose(path))
    assert axes.get_title().startswith("Resolution 21 from times up to 0.3")


@pytest.mark.parametrize("kind", ["maps", "structure-factor", "spectrum"])
def test_plot_command(ladder, tmp_path, monkeypatch, kind):
    monkeypatch.chdir(tmp_path)
    ladder.save("result.json")
    monkeypatch.setattr(sys, "argv", ["plot", "result.json", "--kind", kind, "--name", "density"])
    plot_command.main()
    assert plt.gcf().axes[-1].get_ylabel() == "density(site=all)"
    assert Path("plot.png").exists()


def test_manual():
    text = (REPOSITORY_DIRECTORY / "docs/maps.md").read_text()
    exec(text.partition("```python\n")[2].partition("```")[0], {})
    assert len(plt.get_fignums()) == 2


def test_magnetic_polaron(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    variables = runpy.run_path(REPOSITORY_DIRECTORY / "examples/magnetic_polaron.py")
    np.testing.assert_allclose(variables["hole_density"].sum(["row", "column"]), 1, atol=0.05)
    # A free hole spreads with the root-mean-square velocity 2, and the spins slow it down.
    assert float(variables["radii"][1]) == pytest.approx(0.2, abs=0.01)
    assert 1 < variables["radii"][-1] < 1.6
    assert Path("magnetic_polaron.png").exists()


def test_spectral_function(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    free, interacting = runpy.run_path(REPOSITORY_DIRECTORY / "examples/spectral_function.py")["spectra"].values()
    np.testing.assert_allclose(free.idxmax("frequency")[0], -2 * np.cos(free["qx"]), atol=0.15)
    lower, gap, upper = interacting.mean(["qy", "qx"]).sel(frequency=[0, 6, 12], method="nearest")
    assert gap < 0.5 * min(lower, upper)
    assert Path("spectral_function.png").exists()
