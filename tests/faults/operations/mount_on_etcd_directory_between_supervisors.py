# Bug 1013: fixed
"""A supervisor is killed, a disk is mounted on `NAME-etcd` itself, and `machine start` adopts the member.

The member goes on confirming writes below the mount point. With --control nothing is mounted.
"""

from deployment_helpers import IS_CONTROL, Deployment
from storage_cluster import run_shell

with Deployment(1, etcd_count=1) as deployment:
    client, etcd_directory = deployment.client, deployment.get_machine_directory("n1") / "n1-etcd"
    assert deployment.start_cluster()
    expected_ids = [client.issue_token("earlier")]
    deployment.kill_processes([deployment.list_pids("n1")["supervisor"]])
    if not IS_CONTROL:
        run_shell(f"mkdir {deployment.directory}/disk && mount --bind {deployment.directory}/disk {etcd_directory}")
    try:
        assert deployment.start_cluster(120)
        expected_ids.append(client.issue_token("later"))
        deployment.stop_cluster()
        assert deployment.start_cluster(120), deployment.read_log("n1")
        tokens = deployment.call_api("n1", "GET", "/v1/tokens")[1]["tokens"]
        assert sorted(token["id"] for token in tokens) == sorted(expected_ids), tokens
    finally:
        deployment.stop_cluster()
        if not IS_CONTROL:
            run_shell(f"umount {etcd_directory}")
