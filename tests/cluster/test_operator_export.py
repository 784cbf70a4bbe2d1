"""The export of a kept operator from the files of several workers."""

import base64
import json
import math

import numpy as np
import pytest
from cluster_jobs import make_chain_job
from local_cluster import run_binary
from stored_cluster import export_terms, read_records


def test_conserved_terms_are_exported_once(start_cluster, tmp_path):
    model = {"type": "hubbard", "size": [4, 4], "boundary": "periodic", "interaction": 4, "time_step": 0.05, "steps": 3}
    job = {"model": model, "observable": {"quantity": "energy"}, "truncation": {"cutoff": 1e-4}}
    job |= {"resources": {"workers": 2}, "checkpoint": {"keep_operator": True}}
    cluster = start_cluster(2)
    job_id = cluster.submit_job(job)
    cluster.wait_for_result(job_id)
    expected_terms = json.loads(run_binary("export", "-", "--quiet", input_text=json.dumps(job)).stdout)["terms"]
    assert sorted(cluster.run_json_command("export", job_id)["terms"]) == sorted(expected_terms)
    cluster.run_command("export", job_id, "--output", str(tmp_path / "operator.npy"))
    assert sorted(np.load(tmp_path / "operator.npy")["coefficient"]) == sorted(term[2] for term in expected_terms)


def test_export_does_not_read_the_job_file(start_cluster):
    job = make_chain_job(repeat=2, checkpoint={"keep_operator": True})
    cluster = start_cluster(2)
    job_id = cluster.submit_job(job)
    cluster.wait_for_result(job_id)
    cluster.stop_processes()  # The leader caches the job file.
    cluster.start_processes()
    cluster.wait_for_result(job_id)
    blob_name = json.loads(read_records(cluster)[f"paulimesh/finished/{job_id}"])["input"]["name"]
    request = {"key": base64.b64encode(f"paulimesh/blobs/{blob_name}".encode()).decode()}
    assert cluster.call_etcd("kv/deleterange", request)["deleted"] == "1"
    expected_terms = json.loads(run_binary("export", "-", "--quiet", input_text=json.dumps(job)).stdout)["terms"]
    assert export_terms(cluster, job_id) == sorted(expected_terms)


def test_export_has_the_count_norm_and_value_of_the_result(start_cluster):
    state = "0110100110010110"
    hubbard = {
        "type": "hubbard",
        "size": [2, 4],
        "interaction": 4,
        "time_step": 0.1,
        "steps": 4,
    }
    heisenberg = {"type": "heisenberg", "size": [4, 4], "boundary": "periodic", "time_step": 0.1, "steps": 4}
    hubbard["occupations"] = {"up": [1, 2, 4, 7], "down": [0, 3, 5, 6]}
    problems = [
        (hubbard, {"quantity": "double_occupancy"}),
        (hubbard, [{"pauli": "X0 Z1 X2", "coefficient": 3}, {"pauli": "X0 X8", "coefficient": 1}]),
        (heisenberg, {"quantity": "energy"}),
        (heisenberg, [{"pauli": "Z0 Z1", "coefficient": 0.1}, {"pauli": "I", "coefficient": 2}]),
    ]
    cluster = start_cluster(3)
    for model, observable in problems:
        job = {"model": model, "observable": observable, "truncation": {"cutoff": 1e-4}}
        if model is heisenberg:
            job["initial_states"] = [state]
        job |= {"resources": {"workers": 3}, "checkpoint": {"keep_operator": True}}
        job_id = cluster.submit_job(job)
        point = cluster.wait_for_result(job_id)["points"][0]
        terms = cluster.run_json_command("export", job_id)["terms"]
        coefficients = [coefficient for letters, _, coefficient in terms if letters]
        value = math.fsum(
            coefficient * (-1) ** sum(state[qubit] == "1" for qubit in qubits)
            for letters, qubits, coefficient in terms
            if set(letters) <= {"Z"}
        )
        assert len({(letters, *qubits) for letters, qubits, _ in terms}) == len(terms)
        assert len(coefficients) == point["steps"][-1]["term_count"]
        assert math.hypot(*coefficients) ** 2 == pytest.approx(point["steps"][-1]["retained_norm_squared"], rel=1e-10)
        assert value == pytest.approx(point["values"][0][-1], abs=1e-10)
