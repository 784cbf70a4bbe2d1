import json
import os
import subprocess

import numpy as np
import pytest
from sample_jobs import build_ising_job, build_rotation_job

import paulimesh


def run_client_command(cluster_path, *arguments):
    command = [os.environ["PAULIMESH_BINARY"], *arguments, "--cluster", cluster_path]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_output_directory_is_loaded_as_one_table(cluster_path, tmp_path):
    for name, metadata in (("b", {"width": 4, "label": "Néel"}), ("a", {"width": 0.5})):
        (tmp_path / f"{name}.json").write_text(json.dumps(build_rotation_job(name=name.upper(), metadata=metadata)))
    output_directory = tmp_path / "results"
    process = run_client_command(cluster_path, "submit", tmp_path, "--output-directory", output_directory)
    assert process.returncode == 0, process.stderr
    batch = paulimesh.load_results(output_directory)
    assert {key: result.name for key, result in batch.items()} == {"a": "A", "b": "B"}
    rows = batch.to_dataframe().fillna({"metadata:label": ""})[["file", "metadata:width", "metadata:label"]]
    assert rows.to_numpy().tolist() == [["a", 0.5, ""]] * 4 + [["b", 4, "Néel"]] * 4
    with pytest.raises(paulimesh.InvalidInputError, match=r"a\.json is not a result"):
        paulimesh.load_results(tmp_path)


def test_metadata_is_repeated_in_the_result():
    metadata = {"width": np.float64(0.1), "seed": 2**64 - 1, "is_final": True, "note": None, "label": "a\nb"}
    job = paulimesh.build_job([{"pauli": "X0", "angle": 0.3}], "Z0", qubits=1, cutoff=0, metadata=metadata)
    result = paulimesh.run(job, threads=1)
    assert result.metadata == metadata
    assert result.to_xarray()["metadata:width"] == 0.1


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("[1]", "metadata: expected an object"),
        ('{"size": [2, 2]}', "metadata.size: expected a string, a number"),
        ('{"a": 1, "a": 2}', "metadata.a: duplicate field"),
        ('{"": 1}', "a key has 1 to 256 bytes"),
        pytest.param(json.dumps({"note": "x" * 257}), "metadata.note: expected at most 256 bytes", id="long"),
        pytest.param(json.dumps(dict.fromkeys(range(65), 0)), "metadata: expected at most 64 fields", id="many"),
    ],
)
def test_invalid_metadata(text, message):
    job_text = json.dumps(build_rotation_job(metadata="TEXT")).replace('"TEXT"', text)
    with pytest.raises(paulimesh.InvalidInputError, match=message):
        paulimesh.run(job_text.encode(), threads=1)


def test_directory_without_results_is_refused(tmp_path):
    (tmp_path / ".hidden.json").write_text("{}")
    with pytest.raises(paulimesh.InvalidInputError, match=r"has no \.json file"):
        paulimesh.load_results(tmp_path)


def test_tag_selects_the_jobs_of_one_user(cluster_path):
    cluster, other_cluster = paulimesh.Cluster(cluster_path), paulimesh.Cluster(cluster_path, user="ada")
    cluster.submit_job(build_rotation_job(), tags=["scan"]).result()
    long_job = build_ising_job(repeat=1_000_000, cutoff=0)
    submissions = [(cluster, ["scan"]), (cluster, ["scan", "night"]), (cluster, ["night"]), (other_cluster, ["scan"])]
    handles = [client.submit_job(long_job, tags=tags) for client, tags in submissions]
    try:
        assert cluster.cancel_jobs(["scan"]) == 2
        assert [handle.status().state == "cancelled" for handle in handles] == [True, True, False, False]
        assert cluster.cancel_jobs(["scan"]) == 0
        summary = json.loads(run_client_command(cluster_path, "status", "--tag", "scan").stdout)
        assert summary == {"job_count": 3, "state_counts": {"cancelled": 2, "succeeded": 1}, "progress": 1}
        assert other_cluster.cancel_jobs(["scan"]) == 1
        assert [(job.id, job.state) for job in other_cluster.list_jobs(tags=["scan"])] == [(handles[3].id, "cancelled")]
    finally:
        for handle in handles:
            handle.cancel()


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([], "ID or --tag is required"),
        (["--tag", ""], "--tag: the tag is empty"),
        (["--tag", "scan", "--user", ""], "--user: the value is empty"),
        (["6b3e1c0a9f42d7", "--tag", "scan"], "excludes"),
        (["6b3e1c0a9f42d7", "--user", "ada"], "--user requires --tag"),
    ],
)
def test_ambiguous_selection_is_refused(cluster_path, arguments, message):
    process = run_client_command(cluster_path, "cancel", *arguments)
    assert process.returncode == 2
    assert message in process.stderr
