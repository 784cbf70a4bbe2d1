"""The builders compute the job that their arguments describe at the time of the call, or refuse it."""

import collections
import copy
import gc
import json
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import real_amplitudes
from sample_jobs import build_rotation_job

import paulimesh
from paulimesh import build_job, build_model_job, plots
from paulimesh.estimator import Estimator
from paulimesh.job_builder import pause_garbage_collection

STEPS = {"time_step": 0.1, "steps": 4}
HUBBARD = {"type": "hubbard", "size": [1, 2], "interaction": 4, "time_step": 0.1}
OCCUPANCY = {"quantity": "double_occupancy"}
FIRST, SECOND = Parameter("a"), Parameter("a")


def build_rotation(angle):
    circuit = QuantumCircuit(1)
    circuit.rx(angle, 0)
    return circuit


NAME_CONFLICTS = {
    "prepare": lambda: build_job(real_amplitudes(2), "Z0", prepare=real_amplitudes(2), cutoff=0),
    "blocks": lambda: build_job([build_rotation(FIRST), build_rotation(SECOND)], "Z0", cutoff=0),
    "gate_entry": lambda: build_job([build_rotation(FIRST), {"pauli": "Y0", "angle": 2 * SECOND}], "Z0", cutoff=0),
    "factors": lambda: build_model_job({"qubits": 1, "terms": [("X0", FIRST), ("Z0", SECOND)]}, "Z0", cutoff=0),
    "model_fields": lambda: build_model_job(HUBBARD | {"hopping": FIRST, "interaction": SECOND}, OCCUPANCY, cutoff=0),
    "model_prepare": lambda: build_model_job(
        {"qubits": 1, "terms": [("X0", FIRST)]}, "Z0", prepare=build_rotation(SECOND), cutoff=0
    ),
    "dictionary": lambda: paulimesh.run(
        build_rotation_job(circuit={"gates": [{"pauli": "X0", "angle": angle} for angle in (FIRST, SECOND)]})
    ),
    "keys": lambda: build_job(build_rotation(FIRST), "Z0", cutoff=0, parameters={FIRST: 1, SECOND: 2}),
    "key_and_name": lambda: build_job(build_rotation(FIRST), "Z0", cutoff=0, parameters={FIRST: 1, "a": 2}),
}


@pytest.mark.parametrize("name", NAME_CONFLICTS)
def test_distinct_parameters_with_one_name_are_refused(name):
    with pytest.raises(paulimesh.InvalidInputError, match=r'the name "(a|θ\[0\])"'):
        NAME_CONFLICTS[name]()


def test_one_parameter_may_occur_in_several_parts():
    blocks = [build_rotation(FIRST), {"pauli": "X0", "angle": 2 * FIRST}]
    job = build_job(blocks, "Z0", prepare=build_rotation(FIRST).copy(), cutoff=0, parameters=[0.2])
    assert paulimesh.run(job).values.item() == pytest.approx(np.cos(0.8))


ROW_TYPE = collections.namedtuple("Row", ["gamma", "beta"])
LABELLED_POINTS = {
    "data_frame": pd.DataFrame({"gamma": [0.9], "beta": [0.1]}),
    "transposed_data_frame": pd.DataFrame([0.9, 0.1], index=["gamma", "beta"]),
    "list_of_series": [pd.Series({"gamma": 0.9, "beta": 0.1})],
    "named_tuple": ROW_TYPE(0.9, 0.1),
    "list_of_named_tuples": [ROW_TYPE(0.9, 0.1)],
    "structured_array": np.array([(0.9, 0.1)], dtype=[("gamma", float), ("beta", float)]),
    "data_array": xr.DataArray([0.9, 0.1], {"parameter": ["gamma", "beta"]}),
    "data_array_table": xr.DataArray([[0.9], [0.1]], {"parameter": ["gamma", "beta"]}, ("parameter", "point")),
    "auxiliary_coordinate": xr.DataArray([0.9, 0.1], {"name": ("index", ["gamma", "beta"])}, "index"),
    "second_coordinate": xr.DataArray([0.9, 0.1], {"index": [0, 1], "name": ("index", ["gamma", "beta"])}, "index"),
    "unlabelled_data_frame": pd.DataFrame([[0.1, 0.9]]),
    "unlabelled_data_array": xr.DataArray([0.1, 0.9]),
}


def build_two_angle_job(parameters):
    circuit = build_rotation(Parameter("beta") + 2 * Parameter("gamma"))
    return build_job(circuit, "Z0", cutoff=0, parameters=parameters)


@pytest.mark.parametrize("name", LABELLED_POINTS)
def test_labelled_points_are_read_by_label(name):
    assert build_two_angle_job(LABELLED_POINTS[name])["parameters"] == [{"beta": 0.1, "gamma": 0.9}]
    value, gradient = paulimesh.Objective(build_two_angle_job([0, 0]))(LABELLED_POINTS[name])
    np.testing.assert_allclose([value, *gradient], [np.cos(1.9), -np.sin(1.9), -2 * np.sin(1.9)])


def test_ambiguous_tables_are_refused():
    with pytest.raises(paulimesh.InvalidInputError, match="distinct labels"):
        build_two_angle_job(pd.Series([1, 2, 3], ["beta", "gamma", "beta"]))
    with pytest.raises(paulimesh.InvalidInputError, match="2 parameter points"):
        paulimesh.Objective(build_two_angle_job([0, 0]))(pd.DataFrame({"beta": [1, 2], "gamma": [3, 4]}))


@pytest.fixture(scope="module")
def map_result():
    model = {"type": "heisenberg", "size": [2, 2], **STEPS}
    maps = {axis: {"quantity": "spin", "site": "all", "axis": axis} for axis in "xz"}
    return paulimesh.run(build_model_job(model, observables=maps, initial_states="0+1r", cutoff=0))


def test_labelled_momenta_are_read_by_label(map_result):
    actual = map_result.get_structure_factor("z", momenta=pd.DataFrame({"qy": [0.3], "qx": [2.0]}))
    xr.testing.assert_identical(actual, map_result.get_structure_factor("z", momenta=[(2.0, 0.3)]))


def test_plot_of_several_maps_requires_a_name(map_result):
    with pytest.raises(paulimesh.InvalidInputError, match="name: expected one of"):
        plots.plot_map(map_result)


def test_circuit_job_keeps_no_reference_to_its_arguments():
    entry, cutoffs, labels = {"gate": "rx", "qubits": [0], "angles": [0.1]}, np.array([1e-3, 1e-4]), {"index": 0}
    angle = np.array(0.5)
    job = build_job([entry], "Z0", prepare=entry, qubits=1, cutoff=cutoffs, metadata=labels, parameters={"a": angle})
    expected = copy.deepcopy(job)
    entry["angles"][0], cutoffs[0], labels["index"], angle[()] = 0.2, 1, 1, 1
    np.testing.assert_equal(job, expected)


def test_model_job_keeps_no_reference_to_its_arguments():
    potentials, quantity, term = np.zeros(2), {"quantity": "spin", "site": 0}, {"pauli": "X0", "coefficient": 1}
    jobs = [
        build_model_job(HUBBARD | STEPS | {"potentials": potentials}, quantity, cutoff=0),
        build_model_job({"qubits": 1, "terms": [term], **STEPS}, "Z0", cutoff=0),
    ]
    expected = copy.deepcopy(jobs)
    potentials[0], quantity["site"], term["coefficient"] = 1, 1, 2
    np.testing.assert_equal(jobs, expected)


def test_encoder_call_count_is_independent_of_the_term_count(monkeypatch):
    encode_document = Mock(wraps=json.dumps)
    monkeypatch.setattr(json, "dumps", encode_document)
    call_counts = []
    for term_count in (1, 100):
        encode_document.reset_mock()
        terms = [{"pauli": "X0", "coefficient": index} for index in range(term_count)]
        job = build_model_job({"qubits": 1, "terms": [*terms, ("Z0", 2), *terms], **STEPS}, "Z0", cutoff=0)
        assert job["model"]["terms"] == [*terms, {"pauli": "Z0", "coefficient": 2}, *terms]
        call_counts.append(encode_document.call_count)
    assert call_counts[0] == call_counts[1]


def write_rotation_program(path, angle):
    path.write_text(f"qubit[1] q; rx({angle}) q[0];")


@pytest.mark.parametrize("kind", ["job_file", "qasm_file", "qasm_file_of_dictionary"])
def test_local_submit_has_read_its_files(kind, tmp_path):
    job_path, qasm_path, handles = tmp_path / "job.json", tmp_path / "circuit.qasm", []
    for angle in range(4):
        write_rotation_program(qasm_path, angle)
        circuit = {"qasm_source": qasm_path.read_text()} if kind == "job_file" else {"qasm": str(qasm_path)}
        job = build_rotation_job(circuit=circuit)
        job_path.write_text(json.dumps(job))
        handles.append(paulimesh.submit(job if kind == "qasm_file_of_dictionary" else job_path, threads=1))
        job_path.unlink()
        qasm_path.unlink()
    np.testing.assert_allclose([handle.result().values.item() for handle in handles], np.cos(range(4)))


def test_objective_reads_its_qasm_file_once(tmp_path):
    path = tmp_path / "circuit.qasm"
    path.write_text("input float a; qubit[1] q; rx(a) q[0];")
    objective = paulimesh.Objective(build_rotation_job(circuit={"qasm": str(path)}, parameters=[{"a": 0}]))
    path.write_text("input float a; qubit[1] q; rx(2 * a) q[0];")
    assert objective([0.5])[0] == pytest.approx(np.cos(0.5))


def test_relative_cluster_path_is_resolved_at_construction(cluster_path, tmp_path, monkeypatch):
    monkeypatch.chdir(cluster_path.parent)
    objective = paulimesh.Objective(build_two_angle_job([0, 0]), cluster_path.name)
    estimator = Estimator(cluster=cluster_path.name)
    monkeypatch.chdir(tmp_path)
    assert objective([0, 0])[0] == estimator.run([(QuantumCircuit(1), "Z")]).result()[0].data.evs == 1


ARGUMENT_CONFLICTS = {
    "truncation.cutoff": lambda: build_job(build_rotation(1), "Z0", cutoff=0, truncation={"cutoff": 0.1}),
    "truncation.max_terms": lambda: build_job(build_rotation(1), "Z0", max_terms=10, truncation={"max_terms": 20}),
    "accuracy.tolerance": lambda: build_job(build_rotation(1), "Z0", tolerance=0.1, accuracy={"tolerance": 0.01}),
    "model.steps": lambda: build_model_job(HUBBARD | STEPS, OCCUPANCY, cutoff=0, repeat=5),
    "model.output_steps": lambda: build_model_job(
        HUBBARD | {"output_steps": [1]}, OCCUPANCY, cutoff=0, output_steps=[2]
    ),
    "name is 'b'": lambda: build_model_job(HUBBARD, observables={"a": OCCUPANCY | {"name": "b"}}, cutoff=0),
    "truncation.cutoff is 0.1": lambda: Estimator(cutoff=0, truncation={"cutoff": 0.1}),
    "truncation.max_terms is 20": lambda: Estimator(max_terms=10, truncation={"max_terms": 20}),
}


@pytest.mark.parametrize("message", ARGUMENT_CONFLICTS)
def test_argument_does_not_replace_a_field(message):
    with pytest.raises(paulimesh.InvalidInputError, match=message):
        ARGUMENT_CONFLICTS[message]()


def test_cutoff_may_be_a_field_of_truncation():
    circuit = build_rotation(0.01)
    assert build_job(circuit, "Z0", truncation={"cutoff": 0.1}) == build_job(circuit, "Z0", cutoff=0.1)
    (result,) = Estimator(truncation={"cutoff": 0.1}).run([(circuit, "Z")]).result()
    assert result.metadata["term_count"] == 1


def test_model_builder_takes_repeat_and_output_steps():
    job = build_model_job(HUBBARD, OCCUPANCY, cutoff=0, repeat=4, output_steps=range(2, 5, 2))
    assert [point.parameters["time"] for point in paulimesh.run(job).points] == pytest.approx([0.2, 0.4])


def test_ensemble_takes_a_job_of_the_model_builder():
    model = HUBBARD | STEPS | {"disorder": {"uniform": 0.1, "seeds": 16}}
    ensemble = paulimesh.run_ensemble(build_model_job(model, OCCUPANCY, tolerance=0.01), tolerance=0.1)
    assert ensemble.sizes["seed"] == 16


def test_overlapping_builders_leave_garbage_collection_enabled(monkeypatch):
    """The first builder ends in its thread just after the second one has found the collector disabled."""
    first_pause = pause_garbage_collection()
    first_pause.__enter__()
    with monkeypatch.context() as patch:
        patch.setattr(gc, "isenabled", lambda: bool(first_pause.__exit__(None, None, None)))
        with pause_garbage_collection():
            pass
    was_enabled = gc.isenabled()
    gc.enable()
    assert was_enabled
