"""Jobs on a cluster without faults."""

import json

import pytest
from cluster_jobs import (
    compute_reference,
    distribute_job,
    get_default_qubit_count,
    make_chain_job,
    make_gradient_job,
    remove_capacity,
)
from local_cluster import run_binary, wait_until

ENDLESS_REPEAT = 100_000


def export_terms(document_text):
    return sorted(json.loads(document_text)["terms"])


@pytest.mark.parametrize("worker_count", [1, 2, 5])
def test_points_equal_local_run(shared_cluster, worker_count):
    job = distribute_job(make_chain_job(), worker_count)
    result = shared_cluster.run_json_command("submit", "-", "--wait", input_text=json.dumps(job))
    assert result["points"] == compute_reference(job)["points"]
    assert (result["statistics"]["remote_branch_count"] > 0) == (worker_count > 1)
    assert (result["statistics"]["wire_bytes"] > 0) == (worker_count > 1)


@pytest.mark.parametrize("partition_count", [1, 7, 2048])
def test_points_do_not_depend_on_partition_count(shared_cluster, partition_count):
    job_id = shared_cluster.submit_job(distribute_job(make_chain_job(resources={"partitions": partition_count}), 3))
    assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(make_chain_job())["points"]


def test_gradient_sweep_equals_local_run(shared_cluster):
    job = distribute_job(make_gradient_job(point_count=3, repeat=6), 2, interval_layers=3)
    result = shared_cluster.wait_for_result(shared_cluster.submit_job(job))
    assert result["points"] == compute_reference(job)["points"]
    assert any(result["points"][0]["gradients"][0].values())


def test_refusal_of_a_tolerance_job_names_a_layer_of_the_circuit(shared_cluster):
    """Bug 1123."""
    layer_count = 8
    job = {
        "model": {"type": "ising", "size": [3, 4], "field": 1, "time_step": 0.2, "steps": 4},
        "initial_states": ["0" * 12],
        "observable": {"quantity": "spin", "site": 5},
        "resources": {"partitions": 4, "partition_capacity": 750},
        "accuracy": {"tolerance": 1e-5},
    }
    job_id = shared_cluster.submit_job(distribute_job(job, 2, interval_layers=3))
    error = shared_cluster.wait_for_result(job_id, exit_code=3)["error"]
    assert 0 < error["layer"] < layer_count
    assert error == compute_reference(job)["error"]


def test_refusal_keeps_operator_and_resume_completes(shared_cluster):
    capacity = 4 ** get_default_qubit_count() // 11
    resources = {"partitions": 8, "partition_capacity": capacity}
    job = distribute_job(make_chain_job(resources=resources), 3, interval_layers=6)
    job_id = shared_cluster.submit_job(job)
    refusal = shared_cluster.wait_for_result(job_id, exit_code=3)
    error = refusal["error"]
    assert error == compute_reference(job)["error"]
    assert error["term_count"] <= error["capacity"] == capacity < error["required_count"]
    completed_repeat, remainder = divmod(error["layer"], len(job["circuit"]["layers"]))
    assert remainder == 0
    assert (
        refusal["points"][0]["operator_digest"]
        == (compute_reference(make_chain_job(repeat=completed_repeat))["points"][0]["operator_digest"])
    )
    assert (
        len(export_terms(shared_cluster.run_command("export", job_id).stdout))
        == (refusal["points"][0]["steps"][-1]["term_count"])
    )

    shared_cluster.run_command("resume", job_id, "--partition-capacity", error["required_count"])
    assert shared_cluster.wait_for_result(job_id, exit_code=3)["error"]["layer"] > error["layer"]
    shared_cluster.run_command("resume", job_id, "--partition-capacity", 10**6)
    assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(remove_capacity(job))["points"]


def test_extend_export_and_delete(shared_cluster):
    job = distribute_job(make_chain_job(repeat=4, checkpoint={"keep_operator": True}), 2)
    job_id = shared_cluster.submit_job(job)
    shared_cluster.wait_for_result(job_id)
    shared_cluster.run_command("extend", job_id, "--repeat", 9)
    longer_job = make_chain_job(repeat=9)
    assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(longer_job)["points"]
    for options in ([], ["--largest", 10]):
        expected = run_binary("export", "-", "--threads", 1, *options, input_text=json.dumps(longer_job)).stdout
        assert export_terms(shared_cluster.run_command("export", job_id, *options).stdout) == export_terms(expected)

    def list_job_files():
        return [
            path
            for name in shared_cluster.list_names("worker")
            for path in shared_cluster.list_files(name, f"*{job_id}*")
        ]

    assert list_job_files()
    shared_cluster.run_command("delete", job_id)
    assert '"not_found"' in shared_cluster.run_command("status", job_id, "--json", exit_code=1).stderr
    wait_until(lambda: not list_job_files(), "the job's files are deleted")


def test_running_job_shows_progress_and_can_be_cancelled(shared_cluster):
    job_id = shared_cluster.submit_job(distribute_job(make_chain_job(repeat=ENDLESS_REPEAT), 2))
    shared_cluster.wait_for_save(job_id, after_layer=60)
    status = shared_cluster.run_json_command("status", job_id, "--json")
    assert status["state"] == "running"
    assert status["layer_count"] == 3 * ENDLESS_REPEAT
    assert status["term_count"] > 0
    assert len(set(status["workers"]) & set(shared_cluster.list_names("worker"))) == 2
    assert "points" not in shared_cluster.run_json_command("result", job_id, exit_code=1)
    shared_cluster.run_command("delete", job_id, exit_code=1)
    assert shared_cluster.run_json_command("priority", job_id, 7)["priority"] == 7

    def get_partial_values():
        values = shared_cluster.run_json_command("result", job_id, "--partial")["points"][0]["values"]
        return values[0][:20] if values and len(values[0]) >= 20 else None

    assert wait_until(get_partial_values, "20 values") == compute_reference(make_chain_job())["points"][0]["values"][0]
    assert shared_cluster.run_json_command("cancel", job_id)["state"] == "cancelled"
    assert shared_cluster.wait_for_result(job_id, exit_code=1)["state"] == "cancelled"
    wait_until(lambda: not any(worker["attempt_count"] for worker in shared_cluster.get_workers().values()), "idle")


def test_directory_is_submitted_once_in_name_order(shared_cluster, tmp_path):
    jobs = [make_chain_job(seed, repeat=2, name=f"batch-{seed}") for seed in range(3)]
    for job in jobs:
        (tmp_path / f"{job['name']}.json").write_text(json.dumps(job))
    arguments = ["submit", tmp_path, "--user", "batch-user", "--priority", -2, "--request-id", "night-1"]
    job_ids = shared_cluster.run_command(*arguments).stdout.split()
    results = [json.loads(line) for line in shared_cluster.run_command(*arguments, "--wait").stdout.splitlines()]
    assert [result["id"] for result in results] == job_ids
    assert [result["points"] for result in results] == [compute_reference(job)["points"] for job in jobs]
    listed = shared_cluster.run_json_command("jobs", "--user", "batch-user")["jobs"]
    assert [(status["id"], status["priority"]) for status in listed] == [(job_id, -2) for job_id in reversed(job_ids)]


def test_invalid_file_rejects_whole_batch(shared_cluster, tmp_path):
    (tmp_path / "a.json").write_text(json.dumps(make_chain_job()))
    (tmp_path / "b.json").write_text(json.dumps(make_chain_job(truncation={"cutof": 1e-3})))
    message = shared_cluster.run_command("submit", tmp_path, "--user", "invalid-user", exit_code=2).stderr
    assert "b.json" in message
    assert "cutof" in message
    assert shared_cluster.run_json_command("jobs", "--user", "invalid-user")["jobs"] == []


def test_cluster_path_comes_from_environment(shared_cluster):
    output = run_binary("workers", environment={"PAULIMESH_CLUSTER": str(shared_cluster.config_path)}).stdout
    assert [worker["name"] for worker in json.loads(output)["workers"]] == shared_cluster.list_names("worker")
    assert "--cluster" in run_binary("jobs", environment={"PAULIMESH_CLUSTER": ""}, exit_code=2).stderr


def test_request_id_of_a_deleted_job_runs_the_new_text(shared_cluster):
    for seed in (1, 2):
        job = distribute_job(make_chain_job(seed, repeat=2), 5)
        job_id = shared_cluster.submit_job(job, "--request-id", "reused-after-deletion")
        assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(job)["points"]
        shared_cluster.run_command("delete", job_id)
