# Bug 448: fixed, slow
"""A retired machine with its previous file becomes a voter if the remaining supervisor reads its disk for over 2 s.

strace delays each opening of the database by the supervisor of n1 by 3 s, or with --control by 1 ms.
"""

import shutil
import subprocess

from deployment_helpers import IS_CONTROL, Deployment, wait_until

with Deployment() as deployment:
    assert deployment.start_cluster(120)
    previous_path = shutil.copy(deployment.path, deployment.directory / "previous.json")
    deployment.reduce_to_first_machine("n2")
    database_path = deployment.get_machine_directory("n1") / "n1-etcd/member/snap/db"
    command = [
        "strace",
        "-f",
        "-o/dev/null",
        f"-P{database_path}",
        "-etrace=openat",
        f"-einject=openat:delay_enter={'1ms' if IS_CONTROL else '3s'}",
        f"-p{deployment.list_pids('n1')['supervisor']}",
    ]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            database_path.touch()  # Invalidates the supervisor's cache, as each write of etcd does.
            assert deployment.start_machine("n3", path=previous_path).returncode == 0
            assert wait_until(
                lambda: deployment.has_logged_vote("n3") or "do not give this machine" in deployment.read_log("n3"), 120
            )
        finally:
            tracer.kill()
    assert not deployment.has_logged_vote("n3")
