#!/usr/bin/env python3
"""Reprioritize, export, extend and delete jobs that keep their operators, and record that for history_checker.py."""

import hashlib
import itertools
import json
import random
import subprocess
import time

from api_session import ACTIVE_STATES
from cluster_jobs import compute_reference, distribute_job, get_binary, make_chain_job, make_quench_job
from history_recorder import History, HistoryRecorder, RecordingSession, make_argument_parser, record_for_duration

EXTENDED_SUFFIX = "-extended"


def make_kept_jobs(repeat, qubit_count):
    """Return a job of orbit rounds and three of streamed rounds, by name."""
    chain_jobs = {f"kept-chain-{seed}": make_chain_job(seed, qubit_count, repeat) for seed in range(3)}
    return {"kept-quench": make_quench_job(max(repeat // 3, 2), qubit_count), **chain_jobs}


def double_repetitions(job):
    """Return the extension of `job`, and its repetition count."""
    section, field = ("model", "steps") if "model" in job else ("circuit", "repeat")
    repeat = 2 * job[section][field]
    return {**job, section: {**job[section], field: repeat}}, repeat


def compute_operator_digest(document):
    """An export's terms have no specified order."""
    return hashlib.sha256(json.dumps(sorted(document["terms"])).encode()).hexdigest()


def export_reference(job):
    command = [get_binary(), "export", "-", "--threads", "1", "--quiet"]
    return json.loads(subprocess.run(command, input=json.dumps(job), capture_output=True, text=True, check=True).stdout)


class LifecycleSession(RecordingSession):
    """Remembers whether one of its requests may still take effect."""

    has_pending_write = False

    def send_once(self, operation, method, target, body=None, **labels):
        response = super().send_once(operation, method, target, body, **labels)
        self.has_pending_write |= method != "GET" and not response.is_definite
        return response

    def summarize_body(self, body):
        return {"operator_digest": compute_operator_digest(body)} if "terms" in body else super().summarize_body(body)


class LifecycleRecorder(HistoryRecorder):
    def __init__(self, cluster_path, history, worker_count, request_timeout, repeat, qubit_count, reuse_delay=0):
        super().__init__(cluster_path, history, {}, worker_count, request_timeout)
        self.first_reuse_time = time.monotonic() + reuse_delay
        self.kept_jobs = {}  # The labels of the finished jobs that were not deleted, by id.
        jobs = make_kept_jobs(repeat, qubit_count)
        self.variants = list(jobs)
        self.workload = jobs | {name + EXTENDED_SUFFIX: double_repetitions(job)[0] for name, job in jobs.items()}
        for variant, job in self.workload.items():
            digest = compute_operator_digest(export_reference(job))
            history.add_event("reference", variant=variant, job=job, result=compute_reference(job), export=digest)

    def run_submitter(self, seed, client_index):
        generator = random.Random(f"jobs-{seed}-{client_index}")
        request_id = None
        for job_index in itertools.count():
            if job_index > 0 and self.is_stopping.is_set():
                return
            name = f"{self.user}-{client_index}-{job_index}"
            request_id = request_id or name
            session = LifecycleSession(self, f"{seed}-{client_index}-{job_index}")
            variant = self.variants[(client_index + job_index) % len(self.variants)]
            is_deleted = self.run_lifecycle(session, generator, name, variant, request_id)
            # The next job gets the id of the deleted one, unless a delayed request could mistake one for the other.
            if not is_deleted or session.has_pending_write or time.monotonic() < self.first_reuse_time:
                request_id = None

    def run_lifecycle(self, session, generator, name, variant, request_id):
        """Return whether the job was deleted."""
        job = {**self.workload[variant], "name": name, "checkpoint": {"keep_operator": True}}
        job = distribute_job(job, generator.randint(1, self.worker_count), generator.choice([3, 15, 60]))
        labels = {"name": name, "variant": variant}
        target = f"/v1/jobs?user={self.user}&request_id={request_id}"
        job_id = session.send_until_definite("submit", "POST", target, job, **labels).body["id"]
        path = f"/v1/jobs/{job_id}"
        body = {"priority": generator.randint(1, 9)}
        session.send_until_definite("priority", "POST", f"{path}/priority", body, **labels, **body)
        self.read_outcome(session, path, labels)
        if generator.random() < 0.5:
            labels = {"name": name, "variant": variant + EXTENDED_SUFFIX, "is_extended": True}
            body = {"repeat": double_repetitions(job)[1]}
            session.send_until_definite("extend", "POST", f"{path}/extend", body, **labels)
            self.read_outcome(session, path, labels)
        if generator.random() < 0.3:
            self.kept_jobs[job_id] = labels
            return False
        session.send_until_definite("delete", "DELETE", path, name=name)
        session.send_until_definite("deleted_read", "GET", path, name=name)
        return True

    def read_outcome(self, session, path, labels):
        while session.send_until_definite("status", "GET", path, **labels).body.get("state") in ACTIVE_STATES:
            self.wait_for_next_poll()
        session.send_until_definite("result", "GET", f"{path}/result", **labels)
        session.send_until_definite("export", "GET", f"{path}/operator", **labels)

    def read_final_state(self, _session):
        session = LifecycleSession(self, "final")
        for job_id, labels in self.kept_jobs.items():
            self.read_outcome(session, f"/v1/jobs/{job_id}", labels)
        super().read_final_state(session)


def main():
    parser = make_argument_parser(__doc__)
    parser.add_argument("--reuse-delay", type=float, default=0, help="seconds before a deleted job's id is reused")
    arguments = parser.parse_args()
    history = History(arguments.output)
    settings = (arguments.workers, arguments.request_timeout, arguments.repeat // 2, arguments.qubits)
    record_for_duration(LifecycleRecorder(arguments.cluster, history, *settings, arguments.reuse_delay), arguments)


if __name__ == "__main__":
    main()
