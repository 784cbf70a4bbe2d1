# Bug 192: fixed
"""A member of the cluster in a wrong `data_directory` overwrites the intact disks if its supervisor is dead.

That cluster has the longer Raft log, and has truncated it. The supervisor of n3 is killed, and its etcd member keeps
running. n1 and n2 restart with the corrected file, take n3 for unreachable, and start from their disks after 10 s.

They must serve the delivered results. With --control, all processes of n3 are killed.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job

with Deployment() as deployment:
    assert deployment.start_cluster(120)
    expected_points = deployment.client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()

    deployment.defaults["data_directory"] = "dta"
    deployment.write_file()
    assert deployment.initialize_cluster("n1").returncode == 0
    assert deployment.start_cluster(120)
    deployment.raise_raft_term(deployment.machines, 6)
    deployment.append_log_entries("n1", 6400)
    for role, pid in deployment.list_pids("n3").items():
        if role != "etcd" or IS_CONTROL:
            deployment.kill_process(pid)
    for name in ("n1", "n2"):
        deployment.stop_machine(name)

    deployment.defaults["data_directory"] = "data"
    deployment.write_file()
    deployment.start_machine("n1")
    time.sleep(7)  # n1's member then starts first, so that n3's can win the election.
    deployment.start_machine("n2")
    assert all(deployment.wait_for_vote(name, 120) for name in ("n1", "n2"))
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=60)
    print(f"unreadable results: {errors}")
sys.exit(1 if errors else 0)
