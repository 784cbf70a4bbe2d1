# Bug 193: fixed
"""A member joins a quorum that lacks its last confirmed write, if that write is in its log but not in its database.

Needs root, for a loop device in a private mount namespace. n3 is down. n1 and n2 confirm the revocation of a token and
lose power at once, before etcd's next database commit (every 100 ms). n2 returns with an earlier image of its disk and
serves with n3. n1 boots later, finds its disk included in theirs, and joins: its log entry is overwritten, nothing is
logged, and the token works again.

The token must be revoked at the end, if necessary after the remedy "That member's data" of docs/operations.md.
With --control, the power loss comes 1 s after the confirmation.
"""

import os
import subprocess
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, wait_until

if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})


def run_shell(command):
    subprocess.run(command, shell=True, check=True, cwd=deployment.directory)


def list_token_ids():
    return [token["id"] for token in deployment.client.fetch_document("token", "list", retry_seconds=40)["tokens"]]


with Deployment() as deployment:
    client = deployment.client
    run_shell("mkdir disk; truncate -s 600M disk.img; mkfs.ext4 -q disk.img; mount -o loop disk.img disk")
    try:
        deployment.machines["n2"]["data_directory"] = "disk"
        deployment.write_file()
        assert deployment.start_cluster()
        assert client.run_command("token", "issue", "alice").returncode == 0
        (token_id,) = list_token_ids()
        deployment.stop_machine("n3")
        time.sleep(6)
        assert list_token_ids() == [token_id]
        run_shell("fsfreeze -f disk; cp --sparse=always disk.img earlier.img; fsfreeze -u disk")
        time.sleep(2)
        pids = [deployment.list_pids(name) for name in ("n1", "n2")]
        status, document = deployment.call_api("n1", "DELETE", f"/v1/tokens/{token_id}")
        if IS_CONTROL:
            time.sleep(1)
        roles = ("etcd", "supervisor", "coordinator", "worker")
        deployment.kill_processes([machine_pids[role] for role in roles for machine_pids in pids])
        assert status in (200, 404), document  # 404 is the status of a retry.
        time.sleep(1)
        run_shell("umount disk; mount -o loop earlier.img disk")
        for name in ("n2", "n3"):
            deployment.start_machine(name)
        print("n2 and n3 serve without n1:", bool(wait_until(client.is_serving, 60)))
        deployment.start_machine("n1")
        print("n1 votes:", bool(deployment.wait_for_vote("n1", 15)))
        print("n1 has logged an obstacle:", "etcd_member_blocked" in deployment.read_log("n1"))
        if token_id in list_token_ids():
            deployment.stop_cluster()
            print("--force-new-cluster on n1:", deployment.start_machine("n1", "--force-new-cluster").returncode)
        is_revoked = token_id not in list_token_ids()
    finally:
        deployment.stop_cluster()
        run_shell("umount disk")
    print("the token is revoked:", is_revoked)
sys.exit(0 if is_revoked else 1)
