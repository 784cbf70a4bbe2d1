#!/usr/bin/env python3
"""Submit the night benchmark's batch again and again, and record the history for history_checker.py.

The directory must have its references (benchmarks/README.md). Every other large job is spread over several workers
and saves often, so that faults hit exchanges and checkpoints.
"""

import argparse
import json
import random
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_session import ACTIVE_STATES
from cluster_jobs import distribute_job
from history_recorder import History, HistoryRecorder, RecordingSession

REQUEST_TIMEOUT_SECONDS = 5.0
CLIENT_COUNT = 8
MIN_PASS_SECONDS = 60


class BatchRecorder(HistoryRecorder):
    def __init__(self, cluster_path, history, directory, worker_count):
        super().__init__(cluster_path, history, {}, worker_count, REQUEST_TIMEOUT_SECONDS)
        self.job_paths = sorted(directory.glob("jobs/*/*.json"), key=lambda path: path.name)
        for path in self.job_paths:
            result = json.loads((directory / "references" / path.name).read_text())["result"]
            observable = json.loads(path.read_text())["observable"]
            history.add_event("reference", variant=path.stem, job={"observable": observable}, result=result)

    def run_submitter(self, seed, client_index):
        """Submit this client's share of the batch, follow it to its end, and repeat."""
        session = RecordingSession(self, f"{seed}-{client_index}")
        while True:
            next_pass_time = time.monotonic() + MIN_PASS_SECONDS
            names = [self.submit_job(session, path) for path in self.job_paths[client_index::CLIENT_COUNT]]
            while names:
                names = [name for name in names if not self.poll_job(session, name)]
            if self.is_stopping.wait(next_pass_time - time.monotonic()):
                return

    def submit_job(self, session, path):
        name = f"{path.stem}-{uuid.uuid4().hex[:8]}"
        job = json.loads(path.read_text()) | {"name": name}
        generator = random.Random(path.stem)
        if path.stem.endswith("-large") and not job.get("gradient") and generator.random() < 0.5:
            job = distribute_job(job, generator.randint(2, self.worker_count), interval_layers=20)
        target = f"/v1/jobs?user={path.parent.name}&request_id={name}"
        response = session.send_until_definite("submit", "POST", target, job, name=name, variant=path.stem)
        self.job_ids[name] = response.body["id"]
        return name

    def poll_job(self, session, name):
        """Return whether the job has ended."""
        self.wait_for_next_poll()
        path = f"/v1/jobs/{self.job_ids[name]}"
        response = session.send_until_definite("status", "GET", path, name=name)
        if response.body.get("state") not in ("queued", "running"):
            response = session.send_until_definite("result", "GET", f"{path}/result", name=name)
        return response.body.get("state") not in ACTIVE_STATES

    def read_final_state(self, session):
        def read_result(name):
            session.send_until_definite("result", "GET", f"/v1/jobs/{self.job_ids[name]}/result", name=name)

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            list(executor.map(read_result, self.job_ids))
        jobs, query = [], ""
        while query is not None:
            page = session.send_until_definite("list_page", "GET", f"/v1/jobs?limit=1000{query}").body
            jobs += [{"name": status["name"]} for status in page["jobs"]]
            query = page["next_before"] and f"&before={page['next_before']}"
        self.history.add_event("list", status=200, body={"jobs": jobs})
        self.history.add_event("complete")

    def record_overviews(self):
        """Record the workers' states, which show the effect of each fault."""
        session = RecordingSession(self, "overview")
        while True:
            session.send_once("cluster", "GET", "/v1/cluster")
            time.sleep(0.5)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="the batch with its references")
    parser.add_argument("--cluster", required=True, help="the administrator's cluster.json")
    parser.add_argument("--output", required=True, help="history file")
    parser.add_argument("--seed", type=int, default=0, help="seed of the clients' choices")
    parser.add_argument("--seconds", type=float, default=60, help="time during which jobs are submitted")
    parser.add_argument("--settle-seconds", type=float, default=300, help="time that the last jobs may then take")
    parser.add_argument("--workers", type=int, default=8, help="most workers of one job")
    arguments = parser.parse_args()
    recorder = BatchRecorder(arguments.cluster, History(arguments.output), arguments.directory, arguments.workers)
    timer = threading.Timer(arguments.seconds, recorder.request_stop, [arguments.settle_seconds])
    for thread in timer, threading.Thread(target=recorder.record_overviews):
        thread.daemon = True
        thread.start()
    recorder.record_clients(arguments.seed, CLIENT_COUNT)


if __name__ == "__main__":
    main()
