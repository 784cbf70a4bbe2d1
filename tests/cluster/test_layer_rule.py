"""Jobs under the layer rule on a cluster."""

import json

import pytest
from cluster_jobs import compute_reference, distribute_job
from local_cluster import run_binary

# The rule starts at 2^20 stored terms.
pytestmark = pytest.mark.large


def make_layer_quench(step_count, rule="layers", **fields):
    return {
        "model": {"type": "hubbard", "size": [6, 6], "interaction": 4, "time_step": 0.025, "steps": step_count},
        "observable": {"quantity": "spin", "site": [2, 3]},
        "truncation": {"cutoff": 1e-6, "rule": rule},
        **fields,
    }


def test_kept_operator_is_exported_and_extended(shared_cluster):
    job = distribute_job(make_layer_quench(32, checkpoint={"keep_operator": True}), 3, interval_layers=10)
    job_id = shared_cluster.submit_job(job)
    points = shared_cluster.wait_for_result(job_id)["points"]
    assert points == compute_reference(job)["points"]
    assert "rule_norm_change" in points[0]["steps"][-2]
    assert "rule_norm_change" not in points[0]["steps"][0]
    local_export = json.loads(run_binary("export", "-", "--largest", 2000, input_text=json.dumps(job)).stdout)
    assert shared_cluster.run_json_command("export", job_id, "--largest", 2000)["terms"] == local_export["terms"]

    shared_cluster.run_command("extend", job_id, "--repeat", 34)
    assert shared_cluster.wait_for_result(job_id)["points"] == compute_reference(make_layer_quench(34))["points"]
    assert job_id in {event["job"] for event in shared_cluster.read_events("restore_finished", "worker")}


def test_layer_rule_gives_another_operator_with_close_values():
    layer_point, gate_point = (
        compute_reference(make_layer_quench(32, rule))["points"][0] for rule in ("layers", "gates")
    )
    assert "rule_norm_change" not in gate_point["steps"][-1]
    assert layer_point["operator_digest"] != gate_point["operator_digest"]
    assert layer_point["values"][0] == pytest.approx(gate_point["values"][0], abs=0.003)


@pytest.mark.parametrize(("cutoff", "step_count", "expected_rule"), [(9e-7, 31, "layers"), (2e-6, 36, "gates")])
def test_omitted_rule_is_chosen_from_the_relative_cutoff(cutoff, step_count, expected_rule):
    """The 2-norm of the observable's coefficients is 0.35, so the limit of the layer rule is a cutoff of 9.7e-7."""
    points_by_rule = {
        rule: compute_reference(make_layer_quench(step_count, truncation={"cutoff": cutoff, "rule": rule}))["points"]
        for rule in ("layers", "gates")
    }
    assert points_by_rule["layers"] != points_by_rule["gates"]
    points = compute_reference(make_layer_quench(step_count, truncation={"cutoff": cutoff}))["points"]
    assert points == points_by_rule[expected_rule]


def test_default_job_continues_under_the_layer_rule_after_an_extension(shared_cluster):
    job = make_layer_quench(12, truncation={"cutoff": 9e-7}, checkpoint={"keep_operator": True})
    job_id = shared_cluster.submit_job(distribute_job(job, 2))
    assert "rule_norm_change" not in shared_cluster.wait_for_result(job_id)["points"][0]["steps"][-1]
    shared_cluster.run_command("extend", job_id, "--repeat", 31)
    points = shared_cluster.wait_for_result(job_id)["points"]
    assert "rule_norm_change" in points[0]["steps"][-1]
    assert points == compute_reference(make_layer_quench(31, truncation={"cutoff": 9e-7}))["points"]


def test_resumed_refusal_has_the_points_of_a_job_without_a_capacity(shared_cluster):
    unlimited_job = make_layer_quench(32, truncation={"cutoff": 9e-7})
    expected = compute_reference(unlimited_job)
    capacity = expected["statistics"]["peak_term_count"] - 1
    job = distribute_job(unlimited_job | {"resources": {"partitions": 1, "partition_capacity": capacity}}, 2)
    job_id = shared_cluster.submit_job(job)
    refusal, local_refusal = shared_cluster.wait_for_result(job_id, exit_code=3), compute_reference(job)
    assert (refusal["points"], refusal["error"]) == (local_refusal["points"], local_refusal["error"])
    assert refusal["error"]["required_count"] == capacity + 1
    assert "rule_norm_change" in refusal["points"][0]["steps"][-1]
    shared_cluster.run_command("resume", job_id, "--partition-capacity", capacity + 1)
    assert shared_cluster.wait_for_result(job_id)["points"] == expected["points"]


def test_unknown_rule_is_refused():
    process = run_binary("run", "-", input_text=json.dumps(make_layer_quench(1, "matrix")), exit_code=2)
    assert "truncation.rule: " in process.stderr
    assert all(name in process.stderr for name in ("gates", "layers", "matrix"))


@pytest.mark.parametrize(
    ("fields", "name"),
    [
        ({"truncation": {"cutoff": [1e-3, 1e-4], "rule": "Layers"}}, "a list of cutoffs"),
        ({"truncation": {"cutoff": 1e-3, "branch_cutoff": 0, "rule": "layers"}}, "truncation.branch_cutoff"),
        ({"truncation": {"cutoff": 1e-3, "max_weight": 9, "rule": "layers"}}, "a weight limit"),
    ],
)
def test_conflicting_field_is_refused(fields, name):
    process = run_binary("run", "-", input_text=json.dumps(make_layer_quench(1, **fields)), exit_code=2)
    assert f"conflicts with {name}" in process.stderr
