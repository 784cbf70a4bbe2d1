# Bug 841: fixed, slow
"""Forty users queue small jobs on drained workers, each far below the limit of 10,000 active jobs for a user.

A submission must not scan the active jobs. The script compares the rate of 2,000 submissions from 16,000 jobs on with
that from 2,000 on.
With --control the second sample starts at 7,500.
"""

import concurrent.futures
import contextlib
import json
import sys
import time

from cluster_helpers import LocalCluster

USER_COUNT = 40
CLIENT_COUNT = 32
SAMPLE_JOB_COUNT = 2000
SAMPLE_START_INDICES = (2000, 7500 if "--control" in sys.argv else 16000)
MAX_SLOWDOWN_FACTOR = 2.5


def build_job(job_index):
    return {
        "qubits": 1,
        "circuit": {"gates": [{"pauli": "X0", "angle": 0.1 + 1e-6 * job_index}]},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": ["0"],
        "truncation": {"cutoff": 0},
    }


def is_leader(coordinator_index):
    with contextlib.closing(cluster.open_connection(coordinator_index)) as connection:
        connection.request("GET", "/v1/health")
        return json.loads(connection.getresponse().read())["is_leader"]


def submit_jobs(job_indices):
    with contextlib.closing(cluster.open_connection(leader_index, 60)) as connection:
        for job_index in job_indices:
            headers = {"Authorization": f"Bearer {tokens[job_index % USER_COUNT]}"}
            connection.request("POST", "/v1/jobs", json.dumps(build_job(job_index)), headers)
            response = connection.getresponse()
            body = response.read()
            assert response.status == 201, body


def measure_submission_rate(start_index, end_index):
    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        ranges = [range(start_index + offset, end_index, CLIENT_COUNT) for offset in range(CLIENT_COUNT)]
        list(executor.map(submit_jobs, ranges))
    rate = (end_index - start_index) / (time.monotonic() - start_time)
    print(f"jobs {start_index} to {end_index}: {rate:.0f} submissions/s")
    return rate


with LocalCluster("--workers", "2", "--threads", "1", "--memory", "200MiB") as cluster:
    for name in ("worker-0", "worker-1"):
        cluster.call_api("POST", f"/v1/workers/{name}/drain")
    tokens = [cluster.issue_token(f"user{index}") for index in range(USER_COUNT)]
    leader_index = next(filter(is_leader, range(3)))
    rates, job_count = [], 0
    for start_index in SAMPLE_START_INDICES:
        measure_submission_rate(job_count, start_index)
        job_count = start_index + SAMPLE_JOB_COUNT
        rates.append(measure_submission_rate(start_index, job_count))
    assert rates[0] < MAX_SLOWDOWN_FACTOR * rates[1], f"submissions are {rates[0] / rates[1]:.1f} times slower"
