# Bug 13: fixed
"""An etcd member that exited on a full disk is never restarted while another etcd machine is down.

Needs root, for a tmpfs in a private mount namespace. n3 is stopped for service, and another file fills n1's disk until
its etcd exits. The supervisor's first try to restart it replaces the empty file `identity-anchor`, and fails to write
`identity`. The intact disk then looks like a restored file copy for good. Once there is space again, the cluster stays
at status 503, also with a new supervisor, although docs/guarantees.md says that a running one restarts the member.

With --control, n3 keeps running.
"""

import contextlib
import os
import subprocess
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})

with Deployment() as deployment:
    client, disk = deployment.client, deployment.directory / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300M", "none", disk], check=True)
    try:
        deployment.machines["n1"]["data_directory"] = "disk"
        deployment.write_file()
        assert deployment.start_cluster()
        expected_points = client.compute_results([build_job(keeps_operator=False)])
        if not IS_CONTROL:
            deployment.stop_machine("n3")
        etcd_pid = deployment.list_pids("n1")["etcd"]
        subprocess.run(f"cat /dev/zero > {disk}/filler", shell=True, capture_output=True)

        def has_etcd_exited():
            deployment.send_request("n2", "POST", "/v1/jobs", build_job(keeps_operator=False), timeout_seconds=2)
            return not os.path.exists(f"/proc/{etcd_pid}")

        def has_quorum_on_n1():
            with contextlib.suppress(OSError):
                return "header" in deployment.call_etcd("n1", "kv/range", {"key": "cQ=="})

        assert wait_until(has_etcd_exited, 60, 0.01), "etcd did not exit on the full disk"
        time.sleep(16)
        (disk / "filler").unlink()
        is_voting = bool(wait_until(has_quorum_on_n1, 30))
        wait_until(client.is_serving, 20 if is_voting else 1)
        errors = client.list_unreadable_results(expected_points, retry_seconds=5)
        print(f"n1 votes within 30 s after its disk has space: {is_voting}; unreadable results: {errors}")
        if not is_voting:
            deployment.restart_machine("n1")
            print(
                "unreadable results after a restart of n1's supervisor:",
                client.list_unreadable_results(expected_points, retry_seconds=5),
            )
    finally:
        deployment.stop_cluster()
        subprocess.run(["umount", "--lazy", disk])
sys.exit(0 if is_voting and not errors else 1)
