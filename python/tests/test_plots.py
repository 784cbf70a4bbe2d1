import json
import os
import subprocess
import sys
import venv

import numpy as np
import pytest
from matplotlib import pyplot as plt
from sample_jobs import build_ising_job, build_rotation_job

import paulimesh
from paulimesh import plots


@pytest.fixture(scope="module")
def result():
    return paulimesh.run(build_ising_job(repeat=20, cutoff=[1e-2, 1e-3], name=r"$\invalid$"))


@pytest.fixture(autouse=True)
def close_figures():
    yield
    plt.close("all")


def run_plot_command(*arguments, **options):
    environment = os.environ | {"PAULIMESH_PYTHON": sys.executable}
    command = [os.environ["PAULIMESH_BINARY"], "plot", *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, **options)


def test_convergence_table_names_the_output_step():
    job = build_ising_job(repeat=5, cutoff=[1e-2, 1e-3])
    job["circuit"]["output_steps"] = [2, 4]
    axes = plots.plot_convergence(paulimesh.run(job), table_index=1)
    assert axes.tables[0][1, 0].get_text().get_text() == "4"


def test_values_against_time_for_each_cutoff(result):
    lines = plots.plot_values(result, time_step=0.5).lines
    assert [line.get_label() for line in lines] == ["cutoff 1e-2", "cutoff 1e-3"]
    np.testing.assert_array_equal([line.get_ydata() for line in lines], result.estimates[:, 0])
    np.testing.assert_array_equal(lines[0].get_xdata(), 0.5 * np.arange(1, 21))


def test_finest_cutoff_has_a_band_and_the_untrusted_interval_is_shaded(result):
    axes = plots.plot_values(result)
    (band,), (interval,) = axes.collections, axes.patches
    assert band.get_paths()[0].vertices[:, 1].max() == (result.estimates + result.errors)[1].max()
    assert interval.get_x() == result.trusted_repetitions[1, 0] + 0.5


def test_one_cutoff_says_that_it_has_no_error_estimate():
    assert "no error estimate" in plots.plot_values(paulimesh.run(build_ising_job())).get_ylabel()


def test_sweep_has_a_curve_for_each_value_of_the_other_parameter():
    layers = [[{"pauli": "X0", "parameter": "a"}], [{"pauli": "X0", "parameter": "b"}]]
    points = [{"a": a, "b": b} for a in (0.3, 0.1, 0.2) for b in (0, 1)]
    sweep = paulimesh.run(build_rotation_job(circuit={"layers": layers}, parameters=points))
    first, second = plots.plot_sweep(sweep).lines
    assert (first.get_xdata().tolist(), second.get_label()) == ([0.1, 0.2, 0.3], "cutoff 0, b = 1")
    np.testing.assert_allclose(second.get_ydata(), np.cos([1.1, 1.2, 1.3]))
    assert plots.plot_summary(sweep).axes[0].get_xlabel() == "a"


@pytest.mark.parametrize(
    ("plot", "field"), [(plots.plot_term_counts, "term_count"), (plots.plot_retained_norm, "retained_fraction")]
)
def test_step_fields_against_layer(result, plot, field):
    expected = [[3 * (index + 1), step[field]] for index, step in enumerate(result.document["points"][1]["steps"])]
    np.testing.assert_array_equal(plot(result).lines[1].get_xydata(), expected)


def test_map_has_a_cell_for_each_site():
    model = {"type": "hubbard", "size": [2, 3], "interaction": 4, "time_step": 0.1, "steps": 2}
    quantities = [{"quantity": "energy"}, {"quantity": "spin_correlation", "sites": [0, "all"]}]
    result = paulimesh.run({"model": model, "observables": quantities, "truncation": {"cutoff": [1e-3, 1e-2]}})
    (mesh,) = plots.plot_map(result, repetition=1).collections
    np.testing.assert_array_equal(mesh.get_array(), result.estimates[2::2, 0, 0].reshape(2, 3))


def test_many_series_share_one_line():
    sweep = paulimesh.run(build_rotation_job(initial_states=["0", "1", "r"] * 10))
    (line,) = plots.plot_values(sweep).lines
    np.testing.assert_array_equal(line.get_ydata().reshape(30, 5)[:, :4], sweep.values[0])


def test_time_step_defaults_to_that_of_the_model():
    model = {"type": "hubbard", "size": [1, 2], "interaction": 4, "time_step": 0.25, "steps": 2}
    quench = paulimesh.run({"model": model, "observable": {"quantity": "energy"}, "truncation": {"cutoff": 0}})
    assert plots.plot_values(quench).lines[0].get_xdata().tolist() == [0.25, 0.5]


def test_convergence_table_marks_the_end_of_agreement(result):
    agreeing_count = result.convergence[0].last_agreeing_step
    assert 0 < agreeing_count < 20
    cells = plots.plot_convergence(result).tables[0].get_celld()
    colors = {cell.get_text().get_text(): cell.get_facecolor() for (_, column), cell in cells.items() if column == 0}
    assert colors["1"] == colors[str(agreeing_count)] != colors[str(agreeing_count + 1)] == colors["20"]


def test_summary_of_a_job_that_was_refused_at_once(tmp_path):
    job = build_ising_job(cutoff=[1e-2, 1e-3], resources={"partitions": 1, "partition_capacity": 1})
    with pytest.raises(paulimesh.CapacityExceededError) as raised:
        paulimesh.run(job)
    figure = plots.plot_summary(raised.value.result)
    figure.savefig(tmp_path / "refused.png")
    assert "ising (refused)" in [text.get_text() for text in figure.texts]


def test_command_reads_standard_input(result, tmp_path):
    process = run_plot_command("-", "--output", tmp_path / "summary.png", input=json.dumps(result.document))
    assert process.returncode == 0, process.stderr
    assert plt.imread(tmp_path / "summary.png").std() > 0.05


def test_command_rejects_a_job_file_and_a_missing_table(tmp_path):
    process = run_plot_command("-", input=json.dumps(build_rotation_job()), cwd=tmp_path)
    assert (process.returncode, "is not a result" in process.stderr) == (2, True)
    paulimesh.run(build_rotation_job()).save(tmp_path / "result.json")
    process = run_plot_command("result.json", "--kind", "convergence", cwd=tmp_path)
    assert (process.returncode, "several cutoffs" in process.stderr) == (2, True)


def test_command_names_a_missing_package(tmp_path):
    venv.create(tmp_path / "empty")
    environment = {"PAULIMESH_PYTHON": tmp_path / "empty/bin/python"}
    command = [os.environ["PAULIMESH_BINARY"], "plot", "result.json"]
    process = subprocess.run(command, env=environment, cwd=tmp_path, capture_output=True, text=True)
    assert process.returncode == 1
    assert process.stderr.startswith("paulimesh: plot needs the Python package paulimesh")


def test_sweep_marks_points_that_were_all_refused_at_one_step():
    model = {"type": "ising", "size": [3, 3], "field": {"parameter": "h"}, "time_step": 0.1, "steps": 10}
    job = paulimesh.build_model_job(model, "Z4", cutoff=1e-6, parameters=[{"h": field} for field in (0.9, 1, 1.1)])
    with pytest.raises(paulimesh.CapacityExceededError) as error:
        paulimesh.run(job | {"resources": {"partitions": 1, "partition_capacity": 100}})
    collections = plots.plot_sweep(error.value.result).collections
    assert [len(item.get_segments()) for item in collections if item.get_label() == "not finished"] == [3]
