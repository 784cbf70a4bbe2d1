#!/usr/bin/env python3
"""Run seeded clients against a cluster and record every request and response as JSON lines.

The recorder injects no faults and judges nothing; history_checker.py reads its output. It needs the administrator's
cluster.json and, for the reference results, the binary in $PAULIMESH_BINARY.
"""

import argparse
import itertools
import json
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_session import ACTIVE_STATES, ApiSession
from cluster_jobs import (
    compute_reference,
    distribute_job,
    make_chain_job,
    make_gradient_job,
    make_quench_job,
    make_ring_gradient_job,
    remove_capacity,
)

POLL_SECONDS = 0.1
REQUEST_TIMEOUT_SECONDS = 2.0
UNLIMITED_CAPACITY = 2**40


def make_workload(repeat, qubit_count=7):
    """Return the jobs that clients choose from, by name."""
    size = {"qubit_count": qubit_count}
    limited_resources = {"partitions": 8, "partition_capacity": 4**qubit_count // 10}
    return {
        "long": make_chain_job(1, repeat=repeat, **size),
        "exact": make_chain_job(2, repeat=repeat // 2, cutoff=0, **size),
        "coarse": make_chain_job(3, repeat=repeat // 2, cutoff=2e-3, **size),
        "short": make_chain_job(4, repeat=5, **size),
        "gradient": make_gradient_job(5, repeat=repeat // 10, **size),
        "quench": make_quench_job(repeat // 5, qubit_count),
        "periodic": make_quench_job(repeat // 20, qubit_count, boundary="periodic", next_hopping=-0.25, order=2),
        "symmetric_gradient": make_ring_gradient_job(repeat // 20, qubit_count),
        "refused": make_chain_job(6, repeat=repeat // 4, resources=limited_resources, **size),
    }


class History:
    """A thread-safe writer of events. Times are Unix seconds that never step backwards."""

    def __init__(self, path):
        self.path = Path(path)
        self.path.write_text("")
        self.lock = threading.Lock()
        self.clock_offset = time.time() - time.monotonic()

    def get_time(self):
        return self.clock_offset + time.monotonic()

    def add_event(self, operation, start=None, **fields):
        end = self.get_time()
        line = json.dumps({"operation": operation, "start": start or end, "end": end, **fields})
        with self.lock, self.path.open("a") as file:
            file.write(line + "\n")


class RecordingSession:
    """Sends each request to a random coordinator and records it."""

    def __init__(self, recorder, seed, token=None):
        self.recorder = recorder
        self.generator = random.Random(seed)
        self.api = ApiSession(recorder.cluster_path, token)

    def send_once(self, operation, method, target, body=None, **labels):
        history = self.recorder.history
        coordinator = self.generator.randrange(len(self.api.addresses))
        start = history.get_time()
        response = self.api.send_once(coordinator, method, target, body, self.recorder.request_timeout)
        history.add_event(
            operation,
            start,
            coordinator=coordinator,
            target=target,
            status=response.status,
            body=self.summarize_body(response.body),
            **labels,
        )
        return response

    def summarize_body(self, body):
        return {key: value for key, value in body.items() if key != "token"}

    def send_until_definite(self, *arguments, **labels):
        while not (response := self.send_once(*arguments, **labels)).is_definite:
            self.recorder.wait_for_next_poll()
        return response


class HistoryRecorder:
    def __init__(self, cluster_path, history, workload, worker_count, request_timeout=REQUEST_TIMEOUT_SECONDS):
        self.cluster_path = cluster_path
        self.history = history
        self.workload = workload
        self.worker_count = worker_count
        self.request_timeout = request_timeout
        self.user = f"recorder-{uuid.uuid4().hex[:8]}"
        self.job_ids = {}  # By job name.
        self.is_stopping = threading.Event()
        self.deadline = float("inf")
        for variant, job in workload.items():
            references = {"result": compute_reference(job)}
            if "resources" in job:
                references["unlimited_result"] = compute_reference(remove_capacity(job))
            history.add_event("reference", variant=variant, job=job, **references)

    def wait_for_next_poll(self):
        if time.monotonic() > self.deadline:
            raise TimeoutError
        time.sleep(POLL_SECONDS)

    def request_stop(self, settle_seconds):
        """Submit no more jobs. Those in progress must end within `settle_seconds`."""
        self.deadline = time.monotonic() + settle_seconds
        self.is_stopping.set()

    def record_clients(self, seed, client_count):
        """Return after request_stop, once all jobs have ended and were read again."""
        with ThreadPoolExecutor(client_count + 1) as executor:
            futures = [executor.submit(self.run_submitter, seed, index) for index in range(client_count)]
            futures.append(executor.submit(self.run_auditor, seed))
        try:
            for future in futures:
                future.result()
            self.read_final_state(RecordingSession(self, seed))
        except TimeoutError:
            self.history.add_event("timeout")

    def run_submitter(self, seed, client_index):
        session = RecordingSession(self, f"{seed}-{client_index}")
        generator = random.Random(f"jobs-{seed}-{client_index}")
        for job_index in itertools.count():
            if job_index > 0 and self.is_stopping.is_set():
                return
            name = f"{self.user}-{client_index}-{job_index}"
            variant = generator.choice(list(self.workload))
            worker_count = generator.randint(1, self.worker_count)
            job = distribute_job(self.workload[variant], worker_count, generator.choice([3, 15, 60]))
            if generator.random() < 0.2:
                del job["resources"]["workers"]
            target = f"/v1/jobs?user={self.user}&request_id={name}"
            for _ in range(generator.choice([1, 2])):
                response = session.send_until_definite(
                    "submit", "POST", target, {**job, "name": name}, name=name, variant=variant
                )
            if "id" in response.body:
                self.job_ids[name] = response.body["id"]
                self.follow_job(session, name, generator.randrange(20) if generator.random() < 0.1 else None)

    def follow_job(self, session, name, cancel_poll_index):
        path = f"/v1/jobs/{self.job_ids[name]}"
        for poll_index in itertools.count():
            self.wait_for_next_poll()
            if poll_index == cancel_poll_index:
                session.send_until_definite("cancel", "POST", f"{path}/cancel", {}, name=name)
            operation = session.generator.choices(["status", "result", "progress"], [8, 2, 1])[0]
            response = session.send_once(operation, "GET", path + f"/{operation}" * (operation != "status"), name=name)
            if response.status == 404:
                return
            if response.body.get("state") == "paused":
                session.send_once("result", "GET", f"{path}/result", name=name)
            if response.is_definite and response.body.get("state", "queued") not in ACTIVE_STATES:
                state = session.send_until_definite("result", "GET", f"{path}/result", name=name).body.get("state")
                if state == "refused":
                    body = {"partition_capacity": UNLIMITED_CAPACITY}
                    session.send_until_definite("resume", "POST", f"{path}/resume", body, name=name)
                elif state not in ACTIVE_STATES:
                    return

    def run_auditor(self, seed):
        """Read earlier jobs again, as their owner and with another user's token before and after its revocation."""
        session = RecordingSession(self, f"auditor-{seed}")
        while not self.is_stopping.wait(5 * POLL_SECONDS):
            if not self.job_ids:
                continue
            name, job_id = session.generator.choice(list(self.job_ids.items()))
            session.send_once("result", "GET", f"/v1/jobs/{job_id}/result", name=name)
            token = session.send_once("issue_token", "POST", "/v1/tokens", {"user": f"{self.user}-other"}).body
            if "token" in token:
                other_session = RecordingSession(self, job_id, token["token"])
                other_session.send_once("foreign_read", "GET", f"/v1/jobs/{job_id}", token_id=token["id"])
                session.send_until_definite("revoke_token", "DELETE", f"/v1/tokens/{token['id']}", token_id=token["id"])
                other_session.send_once("foreign_read", "GET", f"/v1/jobs/{job_id}", token_id=token["id"])

    def read_final_state(self, session):
        for name, job_id in self.job_ids.items():
            session.send_until_definite("result", "GET", f"/v1/jobs/{job_id}/result", name=name)
        session.send_until_definite("list", "GET", f"/v1/jobs?user={self.user}&limit=5000")
        self.history.add_event("complete")


def make_argument_parser(description):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cluster", required=True, help="the administrator's cluster.json")
    parser.add_argument("--output", required=True, help="history file")
    parser.add_argument("--seed", type=int, default=0, help="seed of the clients' choices")
    parser.add_argument("--seconds", type=float, default=60, help="time during which jobs are submitted")
    parser.add_argument("--settle-seconds", type=float, default=300, help="time that the last jobs may then take")
    parser.add_argument("--clients", type=int, default=3, help="concurrent jobs")
    parser.add_argument("--workers", type=int, default=3, help="most workers of one job")
    parser.add_argument("--qubits", type=int, default=7, help="a job has up to 4**qubits terms")
    parser.add_argument("--repeat", type=int, default=100, help="repetitions of the longest job")
    parser.add_argument("--request-timeout", type=float, default=REQUEST_TIMEOUT_SECONDS, help="in seconds")
    return parser


def record_for_duration(recorder, arguments):
    print("recording", flush=True)
    timer = threading.Timer(arguments.seconds, recorder.request_stop, [arguments.settle_seconds])
    timer.daemon = True
    timer.start()
    recorder.record_clients(arguments.seed, arguments.clients)


def main():
    arguments = make_argument_parser(__doc__).parse_args()
    workload = make_workload(arguments.repeat, arguments.qubits)
    history = History(arguments.output)
    recorder = HistoryRecorder(arguments.cluster, history, workload, arguments.workers, arguments.request_timeout)
    record_for_duration(recorder, arguments)


if __name__ == "__main__":
    main()
