# Bug 264: fixed, slow
"""A member that stays out with a confirmed job rejoins by itself after 500 leader terms, and loses that job.

The `history` record then starts after the member's last write, so the comparison is inconclusive, and only the
revisions are compared. With --control there are 20 terms.
"""

import os
import signal
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

TERM_COUNT = 20 if IS_CONTROL else 510

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    deployment.stop_machine("n3")
    with deployment.roll_back_etcd_data("n2"):
        expected_points = client.compute_results([build_job(keeps_operator=False)])
        deployment.kill_machines("n1")
    for name in ("n2", "n3"):
        deployment.start_machine(name)
    assert wait_until(client.is_serving, 120)
    deployment.start_machine("n1")
    assert wait_until(lambda: "has writes that the running cluster lacks" in deployment.read_log("n1"), 120)

    def count_terms():
        return sum(
            deployment.read_log(name, f"{name}-coordinator").count("leader_elected") for name in deployment.machines
        )

    while count_terms() < TERM_COUNT:
        for name in deployment.machines:
            is_leader = deployment.send_request(name, "GET", "/v1/health")[1].get("is_leader")
            if is_leader and deployment.send_request(name, "GET", "/v1/whoami")[0] == 200:
                os.kill(deployment.list_pids(name)["coordinator"], signal.SIGTERM)
        time.sleep(0.05)
    has_joined = bool(deployment.wait_for_vote("n1", 30))
    print("n1 has joined:", has_joined)
    time.sleep(20)
    deployment.keep_data_of("n1")
    errors = client.list_unreadable_results(expected_points, retry_seconds=30)
    print("unreadable results after --force-new-cluster on n1:", errors)
    print("a file of n1 has the record:", deployment.has_job_record_on_disk("n1", next(iter(expected_points))))
sys.exit(1 if has_joined or errors else 0)
