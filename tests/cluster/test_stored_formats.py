"""Every version must open what each released version stored. docs/formats.md explains the fixtures."""

import json
from pathlib import Path

import pytest
from cluster_jobs import compute_reference
from stored_cluster import ACTIVE_JOBS, LARGE_CAPACITY, LAYER_RULE_JOB, WORKER_COUNT, load_fixture, summarize_operators

FIXTURE_DIRECTORIES = sorted((Path(__file__).parent / "fixtures").iterdir())
LAYER_RULE_DIRECTORIES = [path for path in FIXTURE_DIRECTORIES if (path / "results/layers.json").exists()]


def parametrize_directory(directories):
    return pytest.mark.parametrize("directory", directories, ids=lambda path: path.name)


def read_documents(directory):
    documents = {path.stem: json.loads(path.read_text()) for path in directory.iterdir()}
    assert documents
    return documents


def list_restored_job_ids(cluster):
    return {event["job"] for event in cluster.read_events("restore_started", "worker")}


def assert_operators_are_unchanged(cluster, directory, query="", names=None):
    results = read_documents(directory / "results")
    operators = read_documents(directory / "operators")
    expected = {name: operators[name] for name in names or operators}
    assert {name: summarize_operators(cluster, results[name], query) for name in expected} == expected


@parametrize_directory(FIXTURE_DIRECTORIES)
def test_stored_results_operators_and_tokens_are_readable(start_cluster, directory):
    cluster = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(cluster, directory)
    results = read_documents(directory / "results")
    for name, expected in results.items():
        assert cluster.wait_for_result(job_ids[name], exit_code=3 if "error" in expected else 0) == expected
    assert [token["user"] for token in cluster.run_json_command("token", "list")["tokens"]] == ["user-a"]

    terms = cluster.run_json_command("export", job_ids["kept"])["terms"]
    last_step = results["kept"]["points"][0]["steps"][-1]
    assert len(terms) == last_step["term_count"]
    assert sum(term[2] ** 2 for term in terms) == pytest.approx(last_step["retained_norm_squared"], rel=1e-12)
    assert_operators_are_unchanged(cluster, directory)


@parametrize_directory(FIXTURE_DIRECTORIES)
def test_continued_jobs_finish_and_keep_their_results_meanwhile(start_cluster, directory):
    def drain_workers(records):
        for key in records:
            if key.startswith("paulimesh/workers/"):
                records[key] = json.dumps(json.loads(records[key]) | {"is_draining": True})

    cluster = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(cluster, directory, drain_workers)
    results = read_documents(directory / "results")
    # The job "layers" is too large for the sanitizers, so the next test extends it.
    results = {name: results[name] for name in read_documents(directory / "operators") if name != "layers"}
    stored_version = results["kept"].get("arithmetic_version", 1)
    for name, result in results.items():
        command = ("resume", "--partition-capacity", LARGE_CAPACITY) if "error" in result else ("extend", "--repeat", 7)
        cluster.run_command(*command, job_ids[name])
    cluster.kill_processes(*cluster.list_names("coordinator"))
    cluster.start_processes()

    for name, result in results.items():
        assert cluster.run_json_command("result", job_ids[name], "--previous") | {"id": job_ids[name]} == result
    assert_operators_are_unchanged(cluster, directory, "previous=true", results)
    finished_point = cluster.run_json_command("result", job_ids["hubbard"], "--previous")["points"][0]
    expected_point = read_documents(directory / "points")["hubbard"][0]
    assert all(finished_point[field] == expected_point[field] for field in ("values", "steps", "operator_digest"))

    for name in cluster.list_names("worker"):
        cluster.run_command("undrain", name)
    for name in [*results, *ACTIVE_JOBS]:
        result = cluster.wait_for_result(job_ids[name])
        expected = compute_reference(cluster.fetch_document(f"/v1/jobs/{job_ids[name]}/input"))
        assert (result["points"], result["arithmetic_version"]) == (expected["points"], expected["arithmetic_version"])
        if stored_version == expected["arithmetic_version"]:
            assert "recomputed_from_arithmetic_version" not in result
            # An extension recomputes a job of a single repetition.
            assert (job_ids[name] in list_restored_job_ids(cluster)) == (name != "qasm"), name
        else:
            assert result["recomputed_from_arithmetic_version"] == stored_version
            assert f"started with arithmetic version {stored_version}" in cluster.get_status(job_ids[name])["message"]


@pytest.mark.large
@parametrize_directory(LAYER_RULE_DIRECTORIES)
def test_checkpoint_of_the_layer_rule_is_exported_during_an_extension(start_cluster, directory):
    cluster = start_cluster(WORKER_COUNT)
    job_id = load_fixture(cluster, directory)["layers"]
    stored_result = read_documents(directory / "results")["layers"]
    stored_steps = stored_result["points"][0]["steps"]
    assert stored_steps[-1]["rule_norm_change"] != stored_steps[-2]["rule_norm_change"]
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    cluster.run_command("extend", "--repeat", LAYER_RULE_JOB["model"]["steps"] + 2, job_id)
    assert_operators_are_unchanged(cluster, directory, "previous=true", ["layers"])

    for name in cluster.list_names("worker"):
        cluster.run_command("undrain", name)
    result = cluster.wait_for_result(job_id)
    assert result["points"] == compute_reference(cluster.fetch_document(f"/v1/jobs/{job_id}/input"))["points"]
    is_recomputed = result["arithmetic_version"] != stored_result["arithmetic_version"]
    assert ("recomputed_from_arithmetic_version" in result) == is_recomputed
    assert (job_id in list_restored_job_ids(cluster)) != is_recomputed
