"""Every version must open what each released version stored. docs/formats.md explains the fixtures."""

import json
from pathlib import Path

import pytest
from cluster_jobs import compute_reference
from stored_cluster import ACTIVE_JOBS, LARGE_CAPACITY, WORKER_COUNT, load_fixture, summarize_operators

FIXTURE_DIRECTORIES = sorted((Path(__file__).parent / "fixtures").iterdir())

pytestmark = pytest.mark.parametrize("directory", FIXTURE_DIRECTORIES, ids=lambda path: path.name)


def read_documents(directory):
    documents = {path.stem: json.loads(path.read_text()) for path in directory.iterdir()}
    assert documents
    return documents


def list_restored_job_ids(cluster):
    return {event["job"] for event in cluster.read_events("restore_started", "worker")}


def assert_operators_are_unchanged(cluster, directory, query=""):
    results = read_documents(directory / "results")
    expected = read_documents(directory / "operators")
    assert {name: summarize_operators(cluster, results[name], query) for name in expected} == expected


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


def test_continued_jobs_finish_and_keep_their_results_meanwhile(start_cluster, directory):
    def drain_workers(records):
        for key in records:
            if key.startswith("paulimesh/workers/"):
                records[key] = json.dumps(json.loads(records[key]) | {"is_draining": True})

    cluster = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(cluster, directory, drain_workers)
    results = read_documents(directory / "results")
    results = {name: results[name] for name in read_documents(directory / "operators")}
    stored_version = results["kept"].get("arithmetic_version", 1)
    for name, result in results.items():
        command = ("resume", "--partition-capacity", LARGE_CAPACITY) if "error" in result else ("extend", "--repeat", 7)
        cluster.run_command(*command, job_ids[name])
    cluster.kill_processes(*cluster.list_names("coordinator"))
    cluster.start_processes()

    for name, result in results.items():
        assert cluster.run_json_command("result", job_ids[name], "--previous") | {"id": job_ids[name]} == result
    assert_operators_are_unchanged(cluster, directory, "previous=true")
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
