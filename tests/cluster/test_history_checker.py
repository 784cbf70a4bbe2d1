"""The checker accepts a valid history and rejects a violation of each promise."""

import copy

import pytest
from history_checker import find_violations

STEPS = [
    {"term_count": 3, "retained_norm_squared": 0.75, "truncated_norm_squared": 0.25},
    {"term_count": 9, "retained_norm_squared": 0.5, "truncated_norm_squared": 0.5},
]
POINTS = [{"values": [[0.0, 0.5]], "steps": STEPS, "operator_digest": "final"}]
REFUSED_POINTS = [{"values": [[0.0]], "steps": STEPS[:1], "operator_digest": "before"}]
ERROR = {"code": "capacity_exceeded", "layer": 3, "partition": 0, "term_count": 3, "required_count": 9, "capacity": 4}
REFUSAL = {"state": "refused", "error": ERROR, "points": REFUSED_POINTS}
RESULT = {"state": "succeeded", "points": POINTS}


def make_status(state, layer=0, saved_layer=None, message=""):
    status = {"id": "1", "state": state, "layer": layer, "saved_layer": saved_layer, "message": message}
    return {**status, "finished_run_count": 0, "recovery_count": 0, "priority": 2}


def make_history():
    """Return a valid history as events by label. Event k lasts from time k to k + 0.5."""
    job = {"observable": [{"coefficient": 1.0}]}
    events = {
        "reference": {"operation": "reference", "job": job, "result": REFUSAL, "unlimited_result": RESULT},
        "lost_submit": {"operation": "submit", "status": None, "body": {}},
        "submit": {"operation": "submit", "status": 201, "body": make_status("queued")},
        "retry": {"operation": "submit", "status": 201, "body": make_status("queued")},
        "saved": {"operation": "status", "status": 200, "body": make_status("running", 3, 3)},
        "audit": {"operation": "disk_audit", "saved_layer": 3, "copy_counts": [2, 3]},
        "paused": {"operation": "result", "status": 202, "body": make_status("paused", 3, 3, "worker-0 is down")},
        "outage": {"operation": "outage"},
        "progress": {"operation": "progress", "status": 200, "body": {"state": "running", "points": REFUSED_POINTS}},
        "refusal": {"operation": "result", "status": 200, "body": REFUSAL},
        "resume": {"operation": "resume", "status": 200, "body": make_status("queued", 3, 3)},
        "result": {"operation": "result", "status": 200, "body": RESULT},
        "late_status": {"operation": "status", "status": 200, "body": make_status("succeeded")},
        "priority": {"operation": "priority", "status": 200, "body": make_status("succeeded"), "priority": 2},
        "export": {"operation": "export", "status": 200, "body": {"operator_digest": "terms"}},
        "extend": {"operation": "extend", "status": 200, "body": make_status("queued"), "is_extended": True},
        "last_status": {"operation": "status", "status": 200, "body": make_status("succeeded")},
        "other_submit": {"operation": "submit", "status": 201, "body": make_status("queued"), "name": "other"},
        "delete": {"operation": "delete", "status": 200, "name": "other"},
        "deleted_read": {"operation": "deleted_read", "status": 404, "name": "other"},
        "foreign_read": {"operation": "foreign_read", "status": 404, "token_id": "t"},
        "revoke": {"operation": "revoke_token", "status": 200, "token_id": "t"},
        "revoked_read": {"operation": "foreign_read", "status": 401, "token_id": "t"},
        "list": {"operation": "list", "status": 200, "body": {"jobs": [{"name": "job"}]}},
        "unanswered": {"operation": "status", "status": 503, "body": {}},
        "quorum_loss": {"operation": "quorum_loss"},
        "leader_loss": {"operation": "leader_loss"},
        "complete": {"operation": "complete"},
    }
    history = {
        label: {"name": "job", **copy.deepcopy(event), "variant": "limited", "start": index, "end": index + 0.5}
        for index, (label, event) in enumerate(events.items())
    }
    history["reference"]["export"] = "terms"
    history["outage"]["start"] = history["audit"]["start"]
    history["quorum_loss"]["start"] = history["list"]["end"]
    history["leader_loss"]["start"] = 0
    return history


def find_violated_checks(path, value):
    """Return the checks that fail after the field at the dotted `path` is set to `value`."""
    history = node = make_history()
    *keys, last_key = (int(key) if key.isdigit() else key for key in path.split("."))
    for key in keys:
        node = node[key]
    node[last_key] = value
    return set(find_violations(list(history.values())))


def test_valid_history_has_no_violation():
    assert find_violations(list(make_history().values())) == {}


def test_overlapping_requests_may_take_effect_in_either_order():
    assert find_violated_checks("retry.end", 4.2) == set()
    assert find_violated_checks("retry.start", 4.6) == {"check_saved_layers"}


@pytest.mark.parametrize(
    ("path", "value", "expected_check"),
    [
        ("paused.body.saved_layer", None, "check_saved_layers"),
        ("paused.body.layer", 0, "check_saved_layers"),
        ("audit.copy_counts", [2, 1], "check_disk_audits"),
        ("result.body.points.0.values.0.1", 0.5000000000000001, "check_identical_points"),
        ("result.body.points.0.values.0.0", -0.0, "check_identical_points"),
        ("result.body.points.0.operator_digest", "other", "check_identical_points"),
        ("progress.body.points.0.values.0.0", 0.1, "check_identical_points"),
        ("result.body.points.0.steps.1.retained_norm_squared", 0.49, "check_accounting"),
        ("result.body.points.0.steps.1.truncated_norm_squared", float("nan"), "check_accounting"),
        ("refusal.body.error.required_count", 8, "check_refusals"),
        ("refusal.body.points.0.operator_digest", "changed", "check_refusals"),
        ("refusal.body", RESULT, "check_refusals"),
        ("reference.result", RESULT, "check_refusals"),
        ("paused.body.points", POINTS, "check_pauses"),
        ("paused.body.message", "", "check_pauses"),
        ("paused.body.state", "failed", "check_pauses"),
        ("paused.body.state", "cancelled", "check_pauses"),
        ("paused.body.state", "running", "check_outages"),
        ("unanswered.status", 200, "check_quorum_losses"),
        ("late_status.body.recovery_count", 1, "check_leader_losses"),
        ("retry.body.id", "2", "check_acceptance"),
        ("late_status.status", 404, "check_acceptance"),
        ("list.body.jobs", [], "check_listings"),
        ("list.body.jobs", [{"name": "job"}] * 2, "check_listings"),
        ("late_status.body", make_status("running", 6, 3), "check_final_states"),
        ("late_status.body.state", "refused", "check_final_states"),
        ("last_status.body.priority", 0, "check_priorities"),
        ("export.body.operator_digest", "other", "check_kept_operators"),
        ("export.status", 409, "check_kept_operators"),
        ("extend.status", 409, "check_kept_operators"),
        ("delete.status", 409, "check_deletions"),
        ("deleted_read.status", 200, "check_deletions"),
        ("list.body.jobs", [{"name": "job"}, {"name": "other"}], "check_listings"),
        ("foreign_read.status", 200, "check_tokens"),
        ("foreign_read.status", 401, "check_tokens"),
        ("revoked_read.status", 404, "check_tokens"),
        ("complete.operation", "timeout", "check_completion"),
    ],
)
def test_violation_is_detected(path, value, expected_check):
    assert expected_check in find_violated_checks(path, value)
