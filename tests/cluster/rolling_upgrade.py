#!/usr/bin/env python3
"""Upgrades four machines in turn under load, and checks every result and operator against both releases' `run`.

Usage: rolling_upgrade.py PREVIOUS_BINARY [MACHINE_ORDER]
"""

import collections
import concurrent.futures
import itertools
import os
import sys
import tempfile
import threading
import time
from pathlib import Path

from cluster_jobs import compute_reference, distribute_job, get_binary, make_chain_job, run_job_text
from local_cluster import ClusterClient, run_binary
from stored_cluster import ORBIT_JOB, export_terms
from test_deployment import Deployment

SUBMISSION_INTERVAL_SECONDS = 0.4
UPGRADE_INTERVAL_SECONDS = 6


def select_binary(path):
    os.environ["PAULIMESH_BINARY"] = path
    run_job_text.cache_clear()


def make_job(index):
    if index % 10 == 0:
        return distribute_job(
            make_chain_job(index, repeat=200, cutoff=[1e-2, 1e-4], checkpoint=ORBIT_JOB["checkpoint"]), 2
        )
    return {**ORBIT_JOB, "truncation": {"cutoff": [1e-2, 1e-3 / index]}}


def read_outputs(client, job_id):
    return client.fetch_document(f"/v1/jobs/{job_id}/result"), export_terms(client, job_id, "point=1")


def generate_load(config_path, is_finished):
    """Return the accepted jobs and the outputs that were delivered meanwhile, by job id."""
    client = ClusterClient(config_path)
    jobs, delivered_outputs = {}, {}
    for index in itertools.takewhile(lambda _: not is_finished.wait(SUBMISSION_INTERVAL_SECONDS), itertools.count()):
        job = make_job(index)
        jobs[client.api.send_request("POST", f"/v1/jobs?request_id={index}", job).body["id"]] = job
        for status in client.fetch_document("/v1/jobs?state=succeeded&limit=1000")["jobs"]:
            if status["id"] not in delivered_outputs:
                delivered_outputs[status["id"]] = read_outputs(client, status["id"])
    return jobs, delivered_outputs


def upgrade_under_load(deployment, machine_order):
    """Return each job with its result."""
    is_finished = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        load = executor.submit(generate_load, deployment.client.config_path, is_finished)
        try:
            for name in machine_order:
                time.sleep(UPGRADE_INTERVAL_SECONDS)
                deployment.stop_machines(name)
                deployment.start_machines(name)
                deployment.wait_until_ready(name)
        finally:
            is_finished.set()
    jobs, delivered_outputs = load.result()
    results = [(job, deployment.client.wait_for_result(job_id)) for job_id, job in jobs.items()]
    for job_id, outputs in delivered_outputs.items():
        assert read_outputs(deployment.client, job_id) == outputs, f"the outputs of job {job_id} have changed"
    print(f"{len(jobs)} jobs succeeded; {len(delivered_outputs)} delivered results and operators are unchanged")
    return results


def main():
    previous_binary, current_binary = sys.argv[1], get_binary()
    current_version = compute_reference(make_job(1))["arithmetic_version"]
    with tempfile.TemporaryDirectory() as directory:
        select_binary(previous_binary)
        deployment = Deployment(Path(directory))
        deployment.configure_machines("abc", "w")
        # A release before 0.7.0 lacks `machine init`.
        deployment.is_initialized = "init" not in run_binary("machine", "--help").stdout
        try:
            deployment.start_machines("abcw")
            deployment.wait_until_ready("abcw")
            select_binary(current_binary)
            results = upgrade_under_load(deployment, sys.argv[2] if len(sys.argv) > 2 else "abcw")
        finally:
            deployment.stop_machines("abcw")
    counts = collections.Counter()
    for job, result in results:
        version = result.get("arithmetic_version", 1)
        select_binary(current_binary if version == current_version else previous_binary)
        assert result["points"] == compute_reference(job)["points"], f"job {result['id']} differs from `run`"
        counts[version, result.get("recomputed_from_arithmetic_version")] += 1
    print("jobs by (arithmetic_version, recomputed_from_arithmetic_version):", dict(counts))


if __name__ == "__main__":
    main()
