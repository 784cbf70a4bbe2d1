"""A restart of a job loses nothing that the job had stored."""

import pytest
from cluster_jobs import compute_reference, make_chain_job, remove_capacity
from local_cluster import wait_until
from stored_cluster import LARGE_CAPACITY, export_terms, limit_capacity, read_records

KEEP_OPERATOR = {"keep_operator": True}


def wait_for_files(cluster, term_file_count):
    def has_file_count():
        names = {path.name for name in cluster.list_names("worker") for path in cluster.list_files(name, "*.terms")}
        return len(names) == term_file_count

    wait_until(has_file_count, f"{term_file_count} term files remain")


@pytest.mark.parametrize("archive_threshold", ["1", "16MiB"])
def test_cancelled_extension_keeps_the_result_and_the_operator(start_cluster, archive_threshold):
    cluster = start_cluster(2, f"--coordinator-option=--archive-threshold={archive_threshold}")
    job = make_chain_job(repeat=2, checkpoint=KEEP_OPERATOR | {"interval_layers": 15}, resources={"workers": 1})
    job_id = cluster.submit_job(job)
    points, terms = cluster.wait_for_result(job_id)["points"], export_terms(cluster, job_id)

    def assert_previous_result_is_readable():
        assert cluster.run_json_command("result", job_id, "--previous")["points"] == points
        assert sorted(cluster.run_json_command("export", job_id, "--previous")["terms"]) == terms
        assert "export --previous" in cluster.run_command("export", job_id, exit_code=1).stderr

    cluster.run_command("extend", job_id, "--repeat", 100_000)
    cluster.wait_for_save(job_id, after_layer=6)
    assert_previous_result_is_readable()
    assert cluster.run_json_command("cancel", job_id)["has_previous_result"]
    cluster.stop_processes()
    cluster.erase_disk("worker-0")
    cluster.start_processes()
    wait_for_files(cluster, 1)
    wait_until(lambda: cluster.list_files("worker-0", "*.terms"), "the operator has two copies again")
    assert_previous_result_is_readable()
    progress = cluster.run_json_command("result", job_id, "--partial")
    assert (progress["state"], progress["points"]) == ("cancelled", points)

    cluster.run_command("extend", job_id, "--repeat", 4)
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(make_chain_job(repeat=4))["points"]
    assert max(cluster.read_events("attempt_started", "coordinator"), key=lambda event: event["time"])["layer"] == 6
    assert "no previous result" in cluster.run_command("result", job_id, "--previous", exit_code=1).stderr
    wait_for_files(cluster, 1)


def test_refused_extension_keeps_the_result_until_the_job_is_deleted(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(limit_capacity(make_chain_job(qubit_count=5, repeat=1, checkpoint=KEEP_OPERATOR), 200))
    points, terms = cluster.wait_for_result(job_id)["points"], export_terms(cluster, job_id)
    cluster.run_command("extend", job_id, "--repeat", 20)
    cluster.wait_for_result(job_id, exit_code=3)
    assert cluster.run_json_command("result", job_id, "--previous")["points"] == points
    assert export_terms(cluster, job_id, "previous=true") == terms
    starts = sorted(cluster.read_events("attempt_started", "coordinator"), key=lambda event: event["time"])
    assert starts[1]["layer"] == 0  # A single repetition is not continued.
    cluster.run_command("delete", job_id)
    wait_for_files(cluster, 0)
    assert [key for key in read_records(cluster) if job_id in key] == []


def test_every_delivered_result_stays_until_the_job_succeeds(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(limit_capacity(make_chain_job(qubit_count=5, repeat=1, checkpoint=KEEP_OPERATOR), 200))

    def read_delivery(*options, exit_code=0):
        points = cluster.run_json_command("result", job_id, *options, exit_code=exit_code)["points"]
        return points, sorted(cluster.run_json_command("export", job_id, *options)["terms"])

    cluster.wait_for_result(job_id)
    deliveries = [read_delivery()]
    for command in (("extend", "--repeat", 20), ("resume", "--partition-capacity", 201), ("resume",)):
        cluster.run_command(*command, job_id)
        cluster.wait_for_result(job_id, exit_code=3)
        deliveries.append(read_delivery(exit_code=3))
        assert read_delivery("--previous") == deliveries[0]
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    cluster.run_command("resume", job_id, "--partition-capacity", LARGE_CAPACITY)
    assert cluster.run_json_command("cancel", job_id)["previous_result_count"] == len(deliveries)
    cluster.stop_processes()
    cluster.start_processes()
    assert [read_delivery("--previous-index", index) for index in range(len(deliveries))] == deliveries
    assert read_delivery("--previous") == deliveries[-1]
    assert "expected 0 to 3" in cluster.run_command("result", job_id, "--previous-index", 4, exit_code=2).stderr

    for name in cluster.list_names("worker"):
        cluster.run_command("undrain", name)
    cluster.run_command("extend", job_id, "--repeat", 2)
    expected = compute_reference(cluster.fetch_document(f"/v1/jobs/{job_id}/input"))
    assert cluster.wait_for_result(job_id)["points"] == expected["points"]
    assert cluster.get_status(job_id)["previous_result_count"] == 0
    wait_for_files(cluster, 2)  # One for each member.


def test_lower_capacity_recomputes_the_finished_points(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(limit_capacity(make_chain_job(qubit_count=5, repeat=5, cutoff=[0.1, 1e-4]), 120))
    assert cluster.wait_for_result(job_id, exit_code=3)["error"]["point"] == 1
    cluster.run_command("resume", job_id, "--partition-capacity", 2)
    result = cluster.wait_for_result(job_id, exit_code=3)
    expected = compute_reference(cluster.fetch_document(f"/v1/jobs/{job_id}/input"))
    assert (result["error"], result["points"]) == (expected["error"], expected["points"])
    assert result["error"]["point"] == 0


@pytest.mark.parametrize("loses_files", [False, True])
def test_resume_from_start_ends_with_the_operator_of_every_point(start_cluster, loses_files):
    cluster = start_cluster(2)
    job = limit_capacity(make_chain_job(qubit_count=5, repeat=5, cutoff=[0.1, 1e-4], checkpoint=KEEP_OPERATOR), 120)
    job_id, reference_id = cluster.submit_job(job), cluster.submit_job(remove_capacity(job))
    assert cluster.wait_for_result(job_id, exit_code=3)["error"]["point"] == 1
    points = cluster.wait_for_result(reference_id)["points"]
    operators = [export_terms(cluster, reference_id, f"point={point}") for point in range(2)]
    if loses_files:
        cluster.stop_processes()
        for name in cluster.list_names("worker"):
            cluster.erase_disk(name)
        cluster.start_processes()
    cluster.run_command("resume", job_id, "--from-start", "--partition-capacity", LARGE_CAPACITY)
    assert cluster.wait_for_result(job_id)["points"] == points
    assert [export_terms(cluster, job_id, f"point={point}") for point in range(2)] == operators
    starts = [(event["job"], event["run"]) for event in cluster.read_events("attempt_started", "coordinator")]
    assert starts.count((job_id, 0)) == 1 + loses_files
