# Bug 192: fixed
"""A paused member with writes that the others lack resumes, and keeps running with its own history.

As paused_member_is_overwritten_after_rollback.py, but the others' Raft log is shorter than n1's. n1 gets no snapshot,
and answers linearizable reads from its own database. The leader counts it as a voter, and deletes the job's files.

n1 must stay out, and the operator must be exported after `--force-new-cluster`. With --control, n1 is killed.
"""

import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    deployment.stop_machine("n3")
    with deployment.roll_back_etcd_data("n2"):
        (job_id,) = client.compute_results([build_job()])
        expected_export = client.run_command("export", job_id)
        assert expected_export.returncode == 0, expected_export.stderr
        deployment.append_log_entries("n1", 800)
        deployment.kill_machines("n1") if IS_CONTROL else deployment.pause_machine("n1")
    for name in ("n2", "n3"):
        deployment.start_machine(name)
    assert all(deployment.wait_for_vote(name, 120) for name in ("n2", "n3"))
    assert wait_until(client.is_serving, 120)
    deployment.raise_raft_term(["n2", "n3"], 6)

    if IS_CONTROL:
        deployment.start_machine("n1")
    else:
        deployment.resume_machine("n1", ["etcd", "worker"])
        wait_until(lambda: not list(deployment.get_machine_directory("n1").rglob("*.state")), 15)
        deployment.resume_machine("n1")
    stays_out = wait_until(lambda: "has writes that the running cluster lacks" in deployment.read_log("n1"), 60)
    print("n1 stays out:", bool(stays_out))

    deployment.keep_data_of("n1")
    export = client.run_command("export", job_id, retry_seconds=30)
    print(f"export after the remedy: exit code {export.returncode} {export.stderr.strip()}")
is_intact = sorted(export.stdout.splitlines()) == sorted(expected_export.stdout.splitlines())
sys.exit(0 if stays_out and is_intact else 1)
