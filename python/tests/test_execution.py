import json
import os
import pickle
import signal
import socket
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from sample_jobs import build_ising_job, build_long_job, build_rotation_job, wait_until

import paulimesh
from paulimesh_executable import find_binary

STORED_RESULT_PATHS = sorted(Path(__file__).resolve().parents[2].glob("tests/cluster/fixtures/*/results/*.json"))


def test_run_returns_arrays(cluster):
    result = paulimesh.run(build_rotation_job(initial_states=["0", "1"]), cluster)
    expected = np.cos(0.3 * np.arange(1, 5))
    np.testing.assert_allclose(result.values, [[expected, -expected]], atol=1e-14)
    assert result.points[0].steps["term_count"].tolist() == [2, 2, 2, 2]
    assert result.points[0].steps["layer"].tolist() == [1, 2, 3, 4]


def test_job_file_refers_to_qasm_beside_it(cluster, tmp_path):
    (tmp_path / "circuit.qasm").write_text('OPENQASM 2.0; include "qelib1.inc"; qreg q[1]; rx(0.3) q[0];')
    (tmp_path / "job.json").write_text(json.dumps(build_rotation_job(circuit={"qasm": "circuit.qasm"})))
    assert paulimesh.run(tmp_path / "job.json", cluster).values.item() == pytest.approx(np.cos(0.3))


def test_cluster_and_local_points_are_identical(cluster_path):
    job = build_ising_job(resources={"workers": 2})
    assert paulimesh.run(job, cluster_path).document["points"] == paulimesh.run(job).document["points"]


def test_invalid_input_names_the_field(cluster):
    with pytest.raises(paulimesh.InvalidInputError, match="cutof"):
        paulimesh.run(build_rotation_job(truncation={"cutof": 0}), cluster)


def test_result_of_a_job_that_fails_as_invalid_input(cluster_path):
    job = build_ising_job(repeat=2, parameters=[{"angle": 0.3}], gradient=True)
    job["circuit"]["layers"][1][4]["angle"] = {"parameter": "angle"}
    job["accuracy"] = {"tolerance": 1e-3, "max_terms": 1}
    job["observable"] = [{"pauli": f"Z{qubit}", "coefficient": 1 + qubit} for qubit in range(8)]
    del job["truncation"]
    handle = paulimesh.submit(job, cluster_path)
    with pytest.raises(paulimesh.InvalidInputError, match="too small for a gradient"):
        handle.result()
    command = [find_binary(), "result", handle.id, "--cluster", cluster_path]
    process = subprocess.run(command, capture_output=True, check=False)
    assert (process.returncode, json.loads(process.stdout)["error"]["code"]) == (1, "invalid_input")


def test_numpy_values_are_accepted_and_nan_is_not():
    job = build_rotation_job(qubits=np.int64(1), truncation={"cutoff": np.array([1e-3, 1e-4])})
    assert [point.cutoff for point in paulimesh.run(job).points] == [1e-3, 1e-4]
    with pytest.raises(paulimesh.InvalidInputError, match="JSON"):
        paulimesh.run(build_rotation_job(truncation={"cutoff": float("nan")}))


def test_refusal_has_counts_and_completed_steps(cluster):
    with pytest.raises(paulimesh.CapacityExceededError) as raised:
        paulimesh.run(build_ising_job(resources={"partitions": 1, "partition_capacity": 100}), cluster)
    result = pickle.loads(pickle.dumps(raised.value)).result
    assert result.state == "refused"
    assert result.error["required_count"] > result.error["capacity"] == 100
    completed_count = result.values.shape[-1]
    assert 0 < completed_count < 10
    np.testing.assert_array_equal(result.values, paulimesh.run(build_ising_job()).values[..., :completed_count])


def test_handle_reports_progress_times_out_and_cancels(cluster, capsys):
    handle = paulimesh.submit(build_long_job(), cluster, threads=1)
    try:
        wait_until(lambda: handle.status().layer > 0)
        with pytest.raises(TimeoutError):
            handle.result(timeout=2, progress=True)
        assert "/300000" in capsys.readouterr().err
        assert handle.status().state == "running"
    finally:
        handle.cancel()
    assert handle.status().state == "cancelled"
    with pytest.raises(paulimesh.JobCancelledError):
        handle.result()


def test_cancel_keeps_a_finished_result(cluster):
    handle = paulimesh.submit(build_rotation_job(), cluster)
    values = handle.result().values
    handle.cancel()
    assert (handle.status().state, handle.status().progress) == ("succeeded", 1)
    np.testing.assert_array_equal(handle.result().values, values)


def test_keyboard_interrupt_stops_a_local_run():
    script = f"""
import signal, paulimesh
# A process that a shell starts in the background inherits an ignored SIGINT.
signal.signal(signal.SIGINT, signal.default_int_handler)
handle = paulimesh.submit({build_long_job()!r}, threads=1)
try:
    print("waiting", flush=True)
    handle.result(progress=True)
except KeyboardInterrupt:
    print(handle.status().state)
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"waiting\n"
        process.stderr.read(1)  # The progress bar shows that `result` has been entered.
        process.send_signal(signal.SIGINT)  # Only the interpreter receives it.
        assert process.communicate(timeout=60)[0] == b"cancelled\n"


def test_local_run_ends_with_its_handle():
    handle = paulimesh.submit(build_long_job(), threads=1)
    process_directory = Path(f"/proc/{handle._command._process.pid}")
    assert process_directory.exists()
    del handle
    assert not process_directory.exists()


def test_killed_local_run_fails():
    handle = paulimesh.submit(build_long_job(), threads=1)
    os.kill(handle._command._process.pid, signal.SIGKILL)
    with pytest.raises(paulimesh.JobFailedError, match="signal 9"):
        handle.result()


def test_reattach_by_id(cluster_path, monkeypatch):
    job_id = paulimesh.submit(build_rotation_job(), paulimesh.Cluster(cluster_path, user="user-a")).id
    monkeypatch.setenv("PAULIMESH_CLUSTER", str(cluster_path))
    assert paulimesh.Cluster().get_job(job_id).result().values[0, 0, 0] == pytest.approx(np.cos(0.3))


def test_resume_refused_job(cluster_path):
    handle = paulimesh.submit(build_ising_job(resources={"partitions": 1, "partition_capacity": 100}), cluster_path)
    with pytest.raises(paulimesh.CapacityExceededError):
        handle.result()
    handle.resume(partition_capacity=1_000_000)
    np.testing.assert_array_equal(handle.result().values, paulimesh.run(build_ising_job()).values)


def test_unknown_job_id(cluster_path):
    handle = paulimesh.Cluster(cluster_path).get_job("0123456789abcd")
    for method in (handle.status, handle.result, handle.cancel):
        with pytest.raises(paulimesh.JobNotFoundError):
            method()


def test_unknown_token(write_cluster_file):
    with pytest.raises(paulimesh.AuthorizationError):
        paulimesh.run(build_rotation_job(), write_cluster_file("unknown-token.json", token="unknown"))


def test_zero_timeout_gives_the_result_of_an_ended_job(cluster_path):
    handle = paulimesh.submit(build_rotation_job(), cluster_path)
    assert handle.result().document["points"] == handle.result(timeout=0).document["points"]


def test_directory_is_no_job(cluster_path, tmp_path):
    with pytest.raises(paulimesh.InvalidInputError, match="is a directory"):
        paulimesh.submit(tmp_path, cluster_path)


def test_wait_outlasts_an_outage_at_its_start(write_cluster_file):
    with socket.socket() as reserved_socket:
        reserved_socket.bind(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{reserved_socket.getsockname()[1]}"
        cluster = paulimesh.Cluster(write_cluster_file("outage.json", coordinators=[url]), timeout=0)
        with pytest.raises(TimeoutError):
            cluster.get_job("0123abcd").result(timeout=1)


def test_unreachable_cluster(write_cluster_file):
    with socket.socket() as reserved_socket:  # Bound but not listening, so connections are refused.
        reserved_socket.bind(("127.0.0.1", 0))
        path = write_cluster_file(
            "unreachable.json", coordinators=[f"https://127.0.0.1:{reserved_socket.getsockname()[1]}"]
        )
        with pytest.raises(paulimesh.ClusterUnavailableError):
            paulimesh.run(build_rotation_job(), paulimesh.Cluster(path, timeout=1))


def test_dataframe_has_a_row_for_each_value(tmp_path):
    job = build_rotation_job(
        circuit={"layers": [[{"pauli": "X0", "parameter": "value"}]], "repeat": 3},
        initial_states=["0", "1"],
        parameters=[{"value": 0.1}, {"value": 0.5}],
        truncation={"cutoff": [1e-3, 1e-6]},
    )
    paulimesh.run(job).save(tmp_path / "result.json")
    table = paulimesh.load_result(tmp_path / "result.json").to_dataframe()
    assert len(table.drop_duplicates(["cutoff", "parameter:value", "initial_state", "repetition"])) == len(table) == 24
    expected = np.cos(table["parameter:value"] * table["repetition"]) * (1 - 2 * table["initial_state"])
    np.testing.assert_allclose(table["value"], expected, atol=1e-14)
    np.testing.assert_array_equal(table["layer"], table["repetition"])


def test_paths_may_start_with_a_tilde(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    (tmp_path / "job.json").write_text(json.dumps(build_rotation_job()))
    assert paulimesh.run("~/job.json").values[0, 0, 0] == pytest.approx(np.cos(0.3))
    assert paulimesh.Cluster("~/cluster.json").path == str(tmp_path / "cluster.json")


@pytest.mark.parametrize("path", STORED_RESULT_PATHS, ids=lambda path: f"{path.parents[1].name}-{path.stem}")
def test_results_of_released_versions_load(path):
    document = json.loads(path.read_text())
    result = paulimesh.load_result(path)
    assert result.state == document["state"]
    expected_values = [value for point in document["points"] for row in point["values"] for value in row]
    assert result.to_dataframe()["value"].tolist() == expected_values
