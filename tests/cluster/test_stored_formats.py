"""Every version must open what each released version stored. docs/formats.md explains the fixtures."""

import json
from pathlib import Path

import pytest
from cluster_jobs import compute_reference
from stored_cluster import ACTIVE_JOBS, FINISHED_JOBS, LARGE_CAPACITY, WORKER_COUNT, load_fixture

FIXTURE_DIRECTORIES = sorted((Path(__file__).parent / "fixtures").iterdir())

pytestmark = pytest.mark.parametrize("directory", FIXTURE_DIRECTORIES, ids=lambda path: path.name)


def read_document(directory, kind, name):
    return json.loads((directory / kind / f"{name}.json").read_text())


def list_restored_job_ids(cluster):
    return {event["job"] for event in cluster.read_events("restore_started", "worker")}


def test_stored_results_operators_and_tokens_are_readable(start_cluster, directory):
    cluster = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(cluster, directory)
    for name in FINISHED_JOBS:
        result = cluster.wait_for_result(job_ids[name], exit_code=3 if name == "refused" else 0)
        assert result == read_document(directory, "results", name)
    assert [token["user"] for token in cluster.run_json_command("token", "list")["tokens"]] == ["user-a"]

    terms = cluster.run_json_command("export", job_ids["kept"])["terms"]
    last_step = read_document(directory, "results", "kept")["points"][0]["steps"][-1]
    assert len(terms) == last_step["term_count"]
    assert sum(term[2] ** 2 for term in terms) == pytest.approx(last_step["retained_norm_squared"], rel=1e-12)


def test_checkpointed_jobs_finish_with_the_recorded_points(start_cluster, directory):
    cluster = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(cluster, directory)
    cluster.run_command("resume", job_ids["refused"], "--partition-capacity", LARGE_CAPACITY)
    for name in [*ACTIVE_JOBS, "refused"]:
        assert cluster.wait_for_result(job_ids[name])["points"] == read_document(directory, "points", name)
        assert job_ids[name] in list_restored_job_ids(cluster)


def test_jobs_of_another_arithmetic_version_pause_until_recomputed(start_cluster, directory):
    def change_arithmetic_version(records):
        for key in records:
            if key.startswith("paulimesh/active/"):
                records[key] = json.dumps(json.loads(records[key]) | {"arithmetic_version": 0})

    cluster = start_cluster(WORKER_COUNT)
    job_ids = load_fixture(cluster, directory, change_arithmetic_version)
    for name in ACTIVE_JOBS:
        assert "arithmetic version" in cluster.wait_for_state(job_ids[name], "paused")["message"]
        cluster.run_command("resume", job_ids[name], "--from-start")
        job = cluster.fetch_document(f"/v1/jobs/{job_ids[name]}/input")
        assert cluster.wait_for_result(job_ids[name])["points"] == compute_reference(job)["points"]
    assert list_restored_job_ids(cluster) == set()
