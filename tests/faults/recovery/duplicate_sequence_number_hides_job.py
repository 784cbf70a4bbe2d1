# Bug 37: fixed
"""With a leader whose wall clock is behind, a new job takes the sequence number of a finished one, and `jobs --all`
omits one of them.

A long job is active and later jobs have finished. The leader fails, and its successor's clock is 5 minutes behind.
A submission that is retried during the change reaches the successor before it has loaded the finished jobs.
The omission is permanent, also under a leader with a correct clock. Needs the package libfaketime.

--control gives the new leader a correct clock.
"""

import json
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from recovery_cluster import build_clock_prefix, build_ising_job, replace_leader
from storage_cluster import IS_CONTROL, Cluster

FINISHED_JOB_COUNT, ROUND_COUNT = 300, 3


def list_omitted_ids(cluster, job_ids):
    listed_ids = {job["id"] for job in json.loads(cluster.run_command("jobs", "--all").stdout)["jobs"]}
    return sorted(set(job_ids) - listed_ids)


with Cluster() as cluster:
    job_ids = [cluster.submit_job(build_ising_job(20000, cutoff=1e-7, size=(2, 5), resources={"workers": 1}))]
    replace_leader(cluster, build_clock_prefix(0 if IS_CONTROL else -300))
    with ThreadPoolExecutor(4) as pool:
        job_ids += pool.map(cluster.submit_job, [build_ising_job(1)] * FINISHED_JOB_COUNT)
    for job_id in job_ids[1:]:
        assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    for _ in range(ROUND_COUNT):
        timers = [
            threading.Timer(1 + 0.013 * index, lambda: job_ids.append(cluster.submit_job(build_ising_job(1))))
            for index in range(8)
        ]
        for timer in timers:
            timer.start()
        replace_leader(cluster, build_clock_prefix(0 if IS_CONTROL else -300))
        for timer in timers:
            timer.join()
        if list_omitted_ids(cluster, job_ids):
            break
    replace_leader(cluster)
    omitted_ids = list_omitted_ids(cluster, job_ids)
    print(
        f"{'FAULT' if omitted_ids else 'OK'}: `jobs --all` omits {len(omitted_ids)} of {len(job_ids)} accepted jobs; "
        f"their states: {[cluster.get_status(job_id).get('state') for job_id in omitted_ids]}"
    )
sys.exit(bool(omitted_ids))
