# Bug 15: fixed
"""An etcd member that is killed three times while another etcd machine is down is never started again.

n3 is stopped for service, and n1's etcd is killed soon after each start, as by the OOM killer. After two short runs the
supervisor marks the intact disk as damaged for its own lifetime. The start policy skips a damaged disk if a majority
is intact, and counts the unreachable n3 as intact. The cluster stays at status 503 after the kills have ended.

With --control, etcd is killed once.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(keeps_operator=False)])
    time.sleep(12)
    deployment.stop_machine("n3")
    for kill_index in range(1 if IS_CONTROL else 3):
        deployment.log_offsets["n1"] = len(deployment.read_log("n1"))
        deployment.kill_process(deployment.list_pids("n1")["etcd"])
        print(f"n1 votes within 35 s after kill {kill_index + 1}:", bool(deployment.wait_for_vote("n1", 35)))
        time.sleep(3)
    wait_until(deployment.client.is_serving, 20)
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=5)
    print(
        f"last line of the supervisor's log: {deployment.read_log('n1').splitlines()[-1][:160]}\nunreadable "
        f"results: {errors}"
    )
sys.exit(1 if errors else 0)
