# Bug 1: fixed
"""`--force-new-cluster` discards a confirmed revocation that is in the survivor's write-ahead log.

All machines are killed right after a token's revocation is confirmed, and two disks are lost. etcd truncates the
survivor's log at the commit index, which it syncs only with the next entry. The revoked token is valid again.
After the recovery, exactly a second token, which was not revoked, must be listed.

With --control, the machines are killed 2 s after the confirmation.
"""

import shutil
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, wait_until

with Deployment() as deployment:
    assert deployment.start_cluster()
    unrevoked_token_id = deployment.client.issue_token("bob")
    token_id = deployment.client.issue_token("alice")
    time.sleep(2)
    pids = [
        pid
        for role in ("etcd", "supervisor", "coordinator", "worker")
        for pid in (deployment.list_pids(name)[role] for name in deployment.machines)
    ]
    status, _ = deployment.call_api("n1", "DELETE", f"/v1/tokens/{token_id}")
    time.sleep(2 if IS_CONTROL else 0)
    deployment.kill_processes(pids)
    assert status in (200, 404), status  # 404 is that of a retry.

    def count_log_entries(name):
        paths = deployment.get_machine_directory(name).glob("*/member/wal/*.wal")
        return sum(path.read_bytes().count(f"paulimesh/tokens/{token_id}".encode()) for path in paths)

    survivor = next((name for name in deployment.machines if count_log_entries(name) >= 2), None)
    assert survivor, f"precondition: no write-ahead log has the revocation of token {token_id}"
    print(f"the log of {survivor} holds the token's creation and its revocation")
    for name in deployment.machines.keys() - {survivor}:
        shutil.rmtree(deployment.get_machine_directory(name))
    deployment.start_machine(survivor, "--force-new-cluster")
    listing = wait_until(lambda: deployment.client.fetch_document("token", "list", retry_seconds=1), 40)
    users_by_token_id = listing and {token["id"]: token["user"] for token in listing["tokens"]}
    print(f"tokens after the recovery: {users_by_token_id}; expected only {unrevoked_token_id} of bob")
sys.exit(0 if users_by_token_id == {unrevoked_token_id: "bob"} else 1)
