# Bug 28: fixed
"""Right after a worker has returned with an empty disk, the cluster shows it as back with 0 missing copies.

That is the manual's condition for tolerating the next loss. The registration clears the worker's files at once, but the
count of jobs with missing copies is recomputed only in the leader's next update, and is reported as valid meanwhile.
The script polls as a repair script would, and compares the answer with the disks.

--control starts to poll 1 s after the worker's start.
"""

import contextlib
import http.client
import json
import shutil
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job

with Cluster() as cluster:
    job_ids = [
        cluster.submit_job({**build_long_result_job(seed, repeat=2), "checkpoint": {"keep_operator": True}})
        for seed in range(30)
    ]
    for job_id in job_ids:
        cluster.wait_for_job(job_id)
    # A queued sweep keeps the leader as busy as on a usual night.
    cluster.submit_job(
        {
            **build_long_result_job(0, repeat=2),
            "parameters": [{"angle": 1e-6 * index} for index in range(100000)],
            "circuit": {"gates": [{"pauli": "X0", "parameter": "angle"}]},
        }
    )
    leader_url = cluster.config["coordinators"][cluster.list_names("coordinator").index(cluster.find_leader())]
    with contextlib.closing(
        http.client.HTTPSConnection(leader_url.removeprefix("https://"), context=cluster.tls, timeout=30)
    ) as connection:

        def is_repaired(name, old_incarnation):
            connection.request("GET", "/v1/cluster", headers={"Authorization": f"Bearer {cluster.config['token']}"})
            response = connection.getresponse()
            status = json.loads(response.read())
            if response.status == 503:
                return False
            worker = next(worker for worker in status["workers"] if worker["name"] == name)
            return (
                worker["incarnation"] != old_incarnation
                and worker["state"] == "up"
                and status["under_replicated_job_count"] == 0
            )

        for trial in range(10 if IS_CONTROL else 40):
            name = f"worker-{trial % 3}"
            incarnation = cluster.get_worker_status(name)["incarnation"]
            cluster.kill_process(name)
            shutil.rmtree(cluster.get_file_directory(name))
            cluster.restart_process(name)
            time.sleep(1 if IS_CONTROL else 0)
            deadline = time.monotonic() + 60
            while not is_repaired(name, incarnation):
                assert time.monotonic() < deadline, f"{name} was not repaired within 60 s"
            single_copy_count = sum(len(holders) < 2 for holders in cluster.list_holders("*.terms").values())
            if single_copy_count:
                break
print(
    f"FAULT in trial {trial + 1}: {name} is back with 0 missing copies, but {single_copy_count} of {len(job_ids)} "
    f"kept operators are on one disk"
    if single_copy_count
    else f"OK: in {trial + 1} trials, 0 missing copies was true"
)
sys.exit(bool(single_copy_count))
