# Bug 18: fixed
"""The loss of one etcd machine stops the cluster if another has just been restarted.

A restart erases the member and leaves two voters until it has caught up. Both remaining machines are up and hold all
data, but the cluster does not serve until `--force-new-cluster`.

n1 restarts with its intact disk. n2 is lost while n1 is a learner or, if n1 keeps its member id and never becomes one,
once n1 votes. The cluster must then serve the delivered results without an operator.

With --control, the machine is lost after the restarted member votes.
"""

import concurrent.futures
import shutil
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment(machine_count=4) as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(seed, keeps_operator=False) for seed in range(2)])
    (previous_member,) = deployment.list_machine_members("n1", "n3")
    deployment.stop_machine("n1")
    deployment.log_offsets["n1"] = len(deployment.read_log("n1"))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(deployment.start_machine, "n1")
        assert wait_until(
            lambda: deployment.has_logged_vote("n1") or (not IS_CONTROL and deployment.is_learner("n1", "n3")),
            30,
            0.002,
        ), "precondition: n1 votes or is a learner within 30 s"
        deployment.kill_machines("n2")
        members = deployment.list_machine_members("n1", "n3")
    is_learner = any(member.get("isLearner") for member in members)
    has_same_id = [member["ID"] for member in members] == [previous_member["ID"]]
    print(f"at the loss of n2, n1 is a learner: {is_learner}; it has its previous member id: {has_same_id}")
    assert IS_CONTROL or is_learner or has_same_id, f"precondition: n1 was promoted before the loss of n2: {members}"
    shutil.rmtree(deployment.get_machine_directory("n2"))
    time.sleep(6)  # The leader answers from memory until its lease ends.
    is_serving = bool(wait_until(deployment.client.is_serving, 40))
    if not is_serving:
        deployment.start_machine("n3", "--force-new-cluster")
        wait_until(deployment.client.is_serving, 30)
    errors = deployment.client.list_unreadable_results(expected_points)
    print(f"serves within 40 s without an operator: {is_serving}; unreadable results at the end: {errors}")
sys.exit(0 if is_serving and not errors else 1)
