# Bug 1147: fixed, slow
"""Each small point of a job is scheduled with the forecast of the job's largest point.

One observable needs several of the four workers, and 200 others have three terms. --control submits the large
observable and the small ones as two jobs.
"""

import time

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict, start_cluster

SMALL_POINT_COUNT = 200

job = build_chain_job(11, 8, 1e-9)
job["circuit"]["layers"][2].append({"pauli": "X11", "angle": 0.1})
large = [{"name": "large", "terms": job.pop("observable")}]
small = [
    {"name": f"small-{index}", "terms": [{"pauli": "Z11", "coefficient": 1 + index}]}
    for index in range(SMALL_POINT_COUNT)
]
job |= {"qubits": 12, "initial_states": ["0" * 12]}

with start_cluster(4, 100) as cluster:
    start_time = time.monotonic()
    parts = [large, small] if IS_CONTROL else [large + small]
    job_ids = [cluster.submit_job(job | {"observables": observables}) for observables in parts]
    statuses = [cluster.wait_for_job(job_id, 70) for job_id in job_ids]
    print(
        f"after {time.monotonic() - start_time:.0f} s:",
        [(item["state"], item["finished_run_count"]) for item in statuses],
    )
    spread_runs = {
        (event["job"], event["run"])
        for event in cluster.list_log_events("attempt_started")
        if event["worker_count"] > 1
    }
    exit_with_verdict(len(spread_runs) > 10, f"{len(spread_runs)} runs have started on several workers")
