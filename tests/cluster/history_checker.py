#!/usr/bin/env python3
"""Check a history from history_recorder.py against the promises in docs/guarantees.md.

An event precedes another if it ended before the other started; overlapping events may take effect in either order.
A response with status 503, or none, says nothing. A fault injector may add "disk_audit" events, and the
intervals "outage", "quorum_loss" and "leader_loss".
"""

import argparse
import bisect
import collections
import json
import math
import sys
from dataclasses import dataclass, field
from pathlib import Path

from api_session import ACTIVE_STATES

JOB_OPERATIONS = ("submit", "status", "result", "progress", "cancel", "resume", "priority", "extend", "export")
NORM_TOLERANCE = 1e-9


@dataclass
class JobHistory:
    name: str
    reference: dict
    events: list = field(default_factory=list)

    def list_observations(self):
        """Return the events whose response shows the job's state."""
        return [event for event in self.events if "state" in event["body"]]

    def find_first_start(self, operation):
        return min((event["start"] for event in self.events if event["operation"] == operation), default=math.inf)

    def list_results(self, state):
        return [
            event
            for event in self.list_observations()
            if event["operation"] == "result" and event["body"]["state"] == state
        ]

    def get_expected_points(self):
        return self.reference.get("unlimited_result", self.reference["result"])["points"]


def select_events(events, operation):
    return [event for event in events if event["operation"] == operation]


def group_jobs(events):
    """An extended job has another reference, so it gets a second JobHistory."""
    references = {event["variant"]: event for event in select_events(events, "reference")}
    jobs = {}
    for event in events:
        if event["operation"] in JOB_OPERATIONS:
            key = event["name"], event.get("is_extended", False)
            if key not in jobs:
                jobs[key] = JobHistory(event["name"], references[event["variant"]])
            jobs[key].events.append(event)
    return list(jobs.values())


def encode_exactly(document):
    """Unlike ==, the text tells 0.0 from -0.0."""
    return json.dumps(document, sort_keys=True)


def pair_with_earlier_maximum(events, get_value):
    """Yield each event with the maximum of `get_value` over the events that precede it, if any do."""
    ordered = sorted(events, key=lambda event: event["end"])
    end_times = [event["end"] for event in ordered]
    maxima = []
    for event in ordered:
        maxima.append(max([get_value(event), *maxima[-1:]]))
    for event in ordered:
        if earlier_count := bisect.bisect_left(end_times, event["start"]):
            yield event, maxima[earlier_count - 1]


def check_saved_layers(job):
    """A job never falls behind a layer that was reported as saved."""
    # While no run has finished, every status describes the first one.
    statuses = [
        event
        for event in job.list_observations()
        if event["body"]["state"] in ACTIVE_STATES and event["body"].get("finished_run_count") == 0
    ]
    for event, saved_layer in pair_with_earlier_maximum(statuses, lambda event: event["body"]["saved_layer"] or 0):
        for key in ("saved_layer", "layer"):
            if (event["body"][key] or 0) < saved_layer:
                yield event, f"{key} is {event['body'][key]} after layer {saved_layer} was reported as saved"


def check_identical_points(job):
    """Results equal those of a run without faults bit for bit, and partial results are a prefix of them."""
    expected_points = job.get_expected_points()
    for event in job.list_results("succeeded"):
        if encode_exactly(event["body"].get("points")) != encode_exactly(expected_points):
            yield event, "points differ from the reference"
    for event in select_events(job.list_observations(), "progress"):
        for point, expected in zip(event["body"]["points"], expected_points, strict=True):
            series = zip([point["steps"], *point["values"]], [expected["steps"], *expected["values"]], strict=False)
            if any(encode_exactly(actual) != encode_exactly(full[: len(actual)]) for actual, full in series):
                yield event, "the partial result is not a prefix of the reference"


def check_accounting(job):
    """Retained and truncated weight add up to the initial weight. This check needs no reference."""
    initial_norm = sum(term["coefficient"] ** 2 for term in job.reference["job"]["observable"])
    for event in job.list_observations():
        for point in event["body"].get("points", []):
            previous_truncated = 0
            for index, step in enumerate(point["steps"]):
                truncated = step["truncated_norm_squared"]
                total = step["retained_norm_squared"] + truncated
                if not abs(total - initial_norm) <= NORM_TOLERANCE or truncated < previous_truncated - NORM_TOLERANCE:
                    yield event, f"step {index} accounts for {total} of {initial_norm}, with {truncated} truncated"
                    break
                previous_truncated = truncated


def check_refusals(job):
    """A job is refused exactly if the reference is, with the same counts and the same operator."""
    expected = job.reference["result"]
    for event in job.list_results("refused"):
        error = event["body"].get("error", {})
        if expected["state"] != "refused":
            yield event, f"refused, unlike the reference: {error}"
            continue
        for key in ("code", "layer", "partition", "term_count", "required_count", "capacity"):
            if error.get(key) != expected["error"][key]:
                yield event, f"error.{key} is {error.get(key)}, expected {expected['error'][key]}"
        if encode_exactly(event["body"].get("points")) != encode_exactly(expected["points"]):
            yield event, "the refused operator or its steps differ from the reference"
    resume_time = job.find_first_start("resume")
    for event in job.list_results("succeeded"):
        if expected["state"] == "refused" and event["end"] < resume_time:
            yield event, "succeeded beyond its capacity"


def check_pauses(job):
    """Faults pause a job, with a reason. They never fail it, and it has no values until it ends."""
    cancel_time = job.find_first_start("cancel")
    for event in job.list_observations():
        body = event["body"]
        if event["operation"] == "progress":
            continue
        if body["state"] not in ("succeeded", "refused") and "points" in body:
            yield event, f"a {body['state']} job has values"
        if body["state"] == "paused" and not body.get("message"):
            yield event, "paused without a message"
        if body["state"] == "failed" or (body["state"] == "cancelled" and event["end"] < cancel_time):
            yield event, f"{body['state']} because of a fault: {body.get('message')}"


def check_acceptance(job):
    """A valid job is accepted once, however often it is submitted, and is never forgotten."""
    submissions = select_events(job.events, "submit")
    job_ids = {event["body"]["id"] for event in submissions if event["status"] in (200, 201)}
    if len(job_ids) > 1:
        yield submissions[-1], f"one request id created the jobs {sorted(job_ids)}"
    for event in job.events:
        allowed_statuses = (None, 200, 201, 503) if event["operation"] == "submit" else (None, 200, 202, 409, 503)
        if event["status"] not in allowed_statuses:
            yield event, f"HTTP status {event['status']}: {event['body']}"


def check_final_states(job):
    """A job leaves a final state only through `resume`, so no deposed leader answers from its old state."""
    resume_time = job.find_first_start("resume")
    observations = job.list_observations()
    for state in ("succeeded", "cancelled", "refused"):
        first_end = min((event["end"] for event in observations if event["body"]["state"] == state), default=math.inf)
        for event in observations:
            is_resumed = state == "refused" and event["end"] > resume_time
            if event["start"] > first_end and event["body"]["state"] != state and not is_resumed:
                yield event, f"{event['body']['state']} after it was reported as {state}"
    resumptions = [event["end"] for event in select_events(job.events, "resume") if event["status"] == 200]
    for event in observations:
        if event["body"]["state"] == "refused" and event["start"] > min(resumptions, default=math.inf):
            yield event, "refused after an acknowledged resume"


def check_priorities(job):
    """An acknowledged priority stays. The recorders give each job at most one."""
    for change in (event for event in select_events(job.events, "priority") if event["status"] == 200):
        for event in job.list_observations():
            if event["start"] > change["end"] and event["body"].get("priority") not in (None, change["priority"]):
                yield event, f"priority is {event['body']['priority']} after it was set to {change['priority']}"


def check_kept_operators(job):
    """A kept operator can be extended, and its export has the terms of `paulimesh export` bit for bit."""
    for event in job.events:
        if event["operation"] in ("extend", "export") and event["status"] not in (None, 200, 503):
            yield event, f"HTTP status {event['status']}: {event['body']}"
    for event in select_events(job.events, "export"):
        if event["status"] == 200 and event["body"].get("operator_digest") != job.reference["export"]:
            yield event, "the exported terms differ from the reference"


def select_during(events, interval):
    return [event for event in events if interval["start"] < event["start"] and event["end"] < interval["end"]]


def check_outages(events, jobs):
    """No job claims to run while the leader lists every worker as down."""
    for outage in select_events(events, "outage"):
        for event in (event for job in jobs for event in select_during(job.list_observations(), outage)):
            if event["body"]["state"] == "running":
                yield event, "running without any worker"


def check_quorum_losses(events, _jobs):
    """Nothing is accepted or confirmed while etcd has no quorum and the last leader's lease has expired."""
    for quorum_loss in select_events(events, "quorum_loss"):
        for event in select_during(events, quorum_loss):
            if event.get("status") not in (None, 503):
                yield event, f"HTTP status {event['status']} without an etcd quorum"


def check_leader_losses(events, jobs):
    """No job restarts in an interval whose only fault is the loss of the leader."""
    for leader_loss in select_events(events, "leader_loss"):
        for job in jobs:
            observations = select_during(job.list_observations(), leader_loss)
            bodies = [event["body"].get("statistics", event["body"]) for event in observations]
            if len({body["recovery_count"] for body in bodies if "recovery_count" in body}) > 1:
                yield observations[-1], "the loss of the leader restarted the job"


def check_disk_audits(events, _jobs):
    """The files of a layer that is reported as saved exist on two workers."""
    for event in select_events(events, "disk_audit"):
        if min(event["copy_counts"], default=0) < 2:
            yield event, f"the files of saved layer {event['saved_layer']} have {event['copy_counts']} copies"


def find_deletions(events):
    """Return, for each deleted job, whether a delayed submission may have created it again."""
    delayed_names = {event["name"] for event in select_events(events, "submit") if event["status"] in (None, 503)}
    names = {event["name"] for event in select_events(events, "delete") if event["status"] in (200, 404)}
    return {name: name in delayed_names for name in names}


def check_deletions(events, _jobs):
    """A job that has ended can be deleted, and then stays deleted."""
    deletions = find_deletions(events)
    for event in select_events(events, "delete") + select_events(events, "deleted_read"):
        allowed_statuses = (None, 200, 404, 503) if event["operation"] == "delete" else (None, 404, 503)
        if event["status"] not in allowed_statuses and not deletions.get(event["name"]):
            yield event, f"HTTP status {event['status']}, expected one of {allowed_statuses}"


def check_listings(events, jobs):
    """The final list has each accepted job once, and no deleted job."""
    deletions = find_deletions(events)
    for event in (event for event in select_events(events, "list") if event["status"] == 200):
        counts = collections.Counter(status["name"] for status in event["body"]["jobs"])
        for job in jobs:
            allowed_counts = range(1 + deletions[job.name]) if job.name in deletions else [1]
            if counts[job.name] not in allowed_counts:
                yield event, f"{job.name} is listed {counts[job.name]} times"


def check_tokens(events, _jobs):
    """A token works until its revocation, never after it, and never for another user's job."""
    first_attempt_times, revocation_times = {}, {}
    for event in select_events(events, "revoke_token"):
        first_attempt_times.setdefault(event["token_id"], event["start"])
        if event["status"] in (200, 404):
            revocation_times.setdefault(event["token_id"], event["end"])
    for event in select_events(events, "foreign_read"):
        allowed_statuses = [None, 503]
        if event["start"] < revocation_times.get(event["token_id"], math.inf):
            allowed_statuses.append(404)
        if event["end"] > first_attempt_times.get(event["token_id"], math.inf):
            allowed_statuses.append(401)
        if event["status"] not in allowed_statuses:
            yield event, f"HTTP status {event['status']}, expected one of {allowed_statuses}"


def check_completion(events, jobs):
    """Once the faults stop, every job ends without intervention."""
    if not select_events(events, "complete") or not jobs:
        states = {job.name: observations[-1]["body"] for job in jobs if (observations := job.list_observations())}
        unfinished = {name: body.get("message") for name, body in states.items() if body["state"] in ACTIVE_STATES}
        yield {"operation": "end of history", "end": None}, f"the clients did not finish; active jobs: {unfinished}"


JOB_CHECKS = (
    check_saved_layers,
    check_identical_points,
    check_accounting,
    check_refusals,
    check_pauses,
    check_acceptance,
    check_final_states,
    check_priorities,
    check_kept_operators,
)
HISTORY_CHECKS = (
    check_outages,
    check_quorum_losses,
    check_leader_losses,
    check_disk_audits,
    check_deletions,
    check_listings,
    check_tokens,
    check_completion,
)


def find_violations(events):
    """Return the messages of each violated check, by the name of its function."""
    jobs = group_jobs(events)
    findings = [(check, finding) for check in JOB_CHECKS for job in jobs for finding in check(job)]
    findings += [(check, finding) for check in HISTORY_CHECKS for finding in check(events, jobs)]
    violations = collections.defaultdict(list)
    for check, (event, message) in findings:
        violations[check.__name__].append(f"{event['operation']} {event.get('name', '')} at {event['end']}: {message}")
    return dict(violations)


def read_history(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def summarize_history(events):
    """Return what the history exercised, so that a run without effective faults is recognizable."""
    jobs = group_jobs(events)
    bodies = [[event["body"] for event in job.list_observations()] for job in jobs]
    requests = [event for event in events if "status" in event]
    return {
        "request_count": len(requests),
        "unanswered_count": sum(event["status"] in (None, 503) for event in requests),
        "job_count": len(jobs),
        "jobs_by_observed_state": collections.Counter(state for job in bodies for state in {b["state"] for b in job}),
        "saved_job_count": sum(any(body.get("saved_layer") for body in job) for job in bodies),
        "recovery_count": sum(max((body.get("recovery_count", 0) for body in job), default=0) for job in bodies),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", nargs="+", help="a history file, and optionally files with the injector's events")
    events = [event for path in parser.parse_args().history for event in read_history(path)]
    violations = find_violations(events)
    excerpts = {name: {"count": len(messages), "first": messages[:5]} for name, messages in violations.items()}
    print(json.dumps({**summarize_history(events), "violations": excerpts}, indent=2))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
