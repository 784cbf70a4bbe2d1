# Bug 221: fixed
"""A forced member that is stopped before its first election does not start again without replacements (as in bug 12).

Two etcd machines are lost, and the third starts with `--force-new-cluster`. It is stopped or loses power before its
member votes, and then starts without the option. It must serve again, as it does after a later restart.

With --control, each restart comes after `etcd_member_voting`.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    deployment.kill_machines("n2", "n3")
    for delay_seconds in (0.2, 0.4, 0.1, 0.3, 0.6):
        # etcd commits its database in batches, and before each hash. If the database file lists no member yet, the
        # forced start removes none and does not log "removed member".
        assert "hash" in deployment.call_etcd_with_retries("n1", "maintenance/hash", {})
        deployment.kill_machines("n1")
        deployment.stop_machine("n1")
        offset = len(deployment.read_log("n1", "n1-etcd"))
        assert deployment.start_machine("n1", "--force-new-cluster").returncode == 0
        assert wait_until(lambda o=offset: "removed member" in deployment.read_log("n1", "n1-etcd", o), 30, 0.01)
        time.sleep(delay_seconds)
        if IS_CONTROL:
            assert deployment.wait_for_vote("n1")
        has_voted = deployment.has_logged_vote("n1")
        deployment.kill_machines("n1")
        time.sleep(0.5)
        deployment.start_machine("n1")
        is_serving = bool(wait_until(client.is_serving, 35))
        print(f"killed after {delay_seconds} s; had voted: {has_voted}; serves after the restart: {is_serving}")
        if not is_serving:
            print(deployment.read_log("n1").splitlines()[-1])
            break
    errors = client.list_unreadable_results(expected_points, retry_seconds=5)
sys.exit(1 if errors else 0)
