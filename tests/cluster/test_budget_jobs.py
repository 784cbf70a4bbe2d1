"""Jobs with a term budget on a cluster."""

import json

import pytest
from cluster_jobs import compute_reference, distribute_job, get_default_qubit_count, make_chain_job
from local_cluster import run_binary

KEEP_OPERATOR = {"checkpoint": {"keep_operator": True}}


def make_budget_quench(step_count, **fields):
    """Return a 4x4 Hubbard quench that stores orbits, has corrections and selects its terms every 4 steps."""
    return {
        "model": {"type": "hubbard", "size": [4, 4], "interaction": 4, "time_step": 0.05, "steps": step_count},
        "observable": {"quantity": "spin", "site": [1, 1]},
        "truncation": {"max_terms": 4 ** get_default_qubit_count() // 4},
        **fields,
    }


JOBS = {
    "series": lambda: {
        "model": {"type": "hubbard", "size": [2, 4], "interaction": 4, "time_step": 0.05, "steps": 32},
        "observable": {"quantity": "spin", "site": 1},
        "accuracy": {"tolerance": 0.01, "max_terms": 5000},
    },
    "quench": lambda: make_budget_quench(10),
    "chain": lambda: make_chain_job(repeat=4, truncation={"max_terms": 300}),
    "observables": lambda: make_budget_quench(3, observable={"quantity": "spin", "site": "all"}),
}


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("name", JOBS)
def test_points_equal_local_run(shared_cluster, name, worker_count):
    job = distribute_job(JOBS[name](), worker_count, interval_layers=47 if name == "series" else 4)
    result = shared_cluster.wait_for_result(shared_cluster.submit_job(job))
    assert result["points"] == compute_reference(job)["points"]
    assert "max_terms" in result["points"][0]["truncation"]


def test_kept_operator_is_exported_and_extended(shared_cluster):
    # Step 6 lies within a window.
    job = distribute_job(make_budget_quench(6, **KEEP_OPERATOR), 3)
    job_id = shared_cluster.submit_job(job)
    assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(job)["points"]
    local_export = json.loads(run_binary("export", "-", input_text=json.dumps(job)).stdout)
    assert sorted(shared_cluster.run_json_command("export", job_id)["terms"]) == sorted(local_export["terms"])

    shared_cluster.run_command("extend", job_id, "--repeat", 11)
    assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(make_budget_quench(11))["points"]
    assert job_id in {event["job"] for event in shared_cluster.read_events("restore_finished", "worker")}


def test_job_continues_on_fewer_workers_after_a_kill_and_a_drain(start_cluster):
    cluster = start_cluster(4)
    job = distribute_job(make_budget_quench(100 * (get_default_qubit_count() - 4)), 4, interval_layers=20)
    job_id = cluster.submit_job(job)
    saved_layer = cluster.wait_for_save(job_id)["saved_layer"]
    cluster.kill_processes("worker-0")
    cluster.wait_for_status(job_id, lambda status: status["recovery_count"] > 0)
    cluster.run_command("drain", "worker-1")
    assert cluster.wait_for_result(job_id)["points"] == compute_reference(job)["points"]
    restart = cluster.read_events("attempt_started", "coordinator")[-1]
    assert restart["layer"] >= saved_layer


def test_partition_capacity_is_refused_at_submission(shared_cluster):
    job = make_budget_quench(2, resources={"partition_capacity": 1000})
    response = shared_cluster.api.send_request("POST", "/v1/jobs", job)
    assert response.status == 400
    assert "conflicts with resources.partition_capacity" in response.body["error"]["message"]


def test_backup_has_the_kept_operator_but_not_the_levels_of_a_series(start_cluster, tmp_path):
    source, target = start_cluster(2), start_cluster(1)
    kept_id, series_id = (source.submit_job(job) for job in (make_budget_quench(6, **KEEP_OPERATOR), JOBS["series"]()))
    results = [source.wait_for_result(job_id) for job_id in (kept_id, series_id)]
    assert len(source.read_manifests()) == 2
    source.run_command("backup", tmp_path / "backup")
    target.run_command("restore", tmp_path / "backup")
    assert [target.wait_for_result(job_id) for job_id in (kept_id, series_id)] == results
    assert [manifest["job_id"] for manifest in target.read_manifests()] == [kept_id]

    target.run_command("extend", kept_id, "--repeat", 11)
    assert target.wait_for_result(kept_id)["points"] == compute_reference(make_budget_quench(11))["points"]
