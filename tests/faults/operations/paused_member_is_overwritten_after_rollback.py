# Bug 192: fixed
"""A paused member has the only record of a job, since another disk was rolled back, and loses it when it resumes.

n3 is down, and n1 and n2 confirm a job. n1 is paused. n2 returns with its earlier data, and serves with n3 until their
Raft log is truncated. When n1 resumes, their leader sends it a snapshot. n1's supervisor resumes only after that.

n1 must stay out, and `--force-new-cluster` must restore the job. With --control, n1 is killed instead of paused.
"""

import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    deployment.stop_machine("n3")
    with deployment.roll_back_etcd_data("n2"):
        expected_points = client.compute_results([build_job(keeps_operator=False)])
        deployment.kill_machines("n1") if IS_CONTROL else deployment.pause_machine("n1")
    for name in ("n2", "n3"):
        deployment.start_machine(name)
    assert all(deployment.wait_for_vote(name, 120) for name in ("n2", "n3"))
    assert wait_until(client.is_serving, 120)
    deployment.raise_raft_term(["n2", "n3"], 6)
    deployment.append_log_entries("n2", 6400)

    if IS_CONTROL:
        deployment.start_machine("n1")
    else:
        deployment.resume_machine("n1", ["etcd"])
        assert wait_until(lambda: deployment.read_etcd_keys("n1"), 120), "precondition: n1 receives no snapshot"
        deployment.resume_machine("n1")
    stays_out = wait_until(lambda: "has writes that the running cluster lacks" in deployment.read_log("n1"), 60)
    print("n1 stays out:", bool(stays_out))

    deployment.keep_data_of("n1")
    errors = client.list_unreadable_results(expected_points, retry_seconds=60)
    print(f"unreadable results after the remedy: {errors}")
sys.exit(0 if stays_out and not errors else 1)
