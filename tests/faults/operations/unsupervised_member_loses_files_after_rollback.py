# Bug 194: fixed
"""A member that a snapshot overwrites while its supervisor does not run gets its records back, but not their files.

As paused_member_is_overwritten_after_rollback.py, but the job has an operator, and n1's worker resumes with its etcd
member. That member then agrees with the others, so the leader deletes the job's files as unreferenced.

The operator must be exported after `--force-new-cluster`. With --control, the supervisor resumes too.
"""

import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    deployment.stop_machine("n3")
    with deployment.roll_back_etcd_data("n2"):
        (job_id,) = client.compute_results([build_job()])
        deployment.pause_machine("n1")
    for name in ("n2", "n3"):
        deployment.start_machine(name)
    assert all(deployment.wait_for_vote(name, 120) for name in ("n2", "n3"))
    assert wait_until(client.is_serving, 120)
    deployment.raise_raft_term(["n2", "n3"], 6)
    deployment.append_log_entries("n2", 6400)

    deployment.resume_machine("n1", ["etcd", "worker", *(["supervisor"] if IS_CONTROL else [])])
    wait_until(lambda: not list(deployment.get_machine_directory("n1").rglob("*.state")), 40)
    deployment.resume_machine("n1")
    assert wait_until(lambda: "has writes that the running cluster lacks" in deployment.read_log("n1"), 60)
    deployment.keep_data_of("n1")
    export = client.run_command("export", job_id, retry_seconds=10)
    print(f"export after the remedy: exit code {export.returncode} {export.stderr.strip()}")
sys.exit(0 if export.returncode == 0 else 1)
