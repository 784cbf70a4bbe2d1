# Bug 380: fixed
"""A forced start treats a machine that reads its etcd data slowly as lost, and drops its later writes.

n2 and n3 confirm a job while n1 is stopped, and n3 is then lost. strace delays each opening of the database by the
supervisor of n2. The forced start of n1 must be refused. With --control nothing is delayed.
"""

import subprocess

from deployment_helpers import IS_CONTROL, Deployment, build_job

with Deployment() as deployment:
    assert deployment.start_cluster(120)
    deployment.stop_machine("n1")
    expected_points = deployment.client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()
    assert deployment.start_machine("n2").returncode == 0
    database_path = deployment.get_machine_directory("n2") / "n2-etcd/member/snap/db"
    command = [
        "strace",
        "-f",
        "-o/dev/null",
        f"-P{database_path}",
        "-etrace=openat",
        f"-einject=openat:delay_enter={'1ms' if IS_CONTROL else '15s'}",
        f"-p{deployment.list_pids('n2')['supervisor']}",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline(), "precondition: strace has attached"
            database_path.touch()  # Invalidates the supervisor's cache, as each write of etcd does.
            start = deployment.start_machine("n1", "--force-new-cluster")
        finally:
            tracer.kill()
    if start.returncode != 0:
        assert "Use the option on n2 instead" in start.stderr, start
        assert deployment.start_machine("n2", "--force-new-cluster").returncode == 0
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=100)
    assert errors == {}, errors
