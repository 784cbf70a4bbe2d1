"""What `--force-new-cluster` keeps of the surviving member's log."""

import base64
import json
import os
import signal
import ssl
import urllib.request

from local_cluster import wait_until
from test_deployment import deployment  # noqa: F401

ETCD_CLIENT_PORT = 7702


def call_etcd(deployment, name, path, request):  # noqa: F811
    """Return the response of the machine's member, or None if that is not ready."""
    directory = deployment.directory / "credentials/machines" / name
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "machine.pem", directory / "machine.key")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    url = f"https://{deployment.network}.{ord(name)}:{ETCD_CLIENT_PORT}/v3/{path}"
    try:
        with opener.open(url, json.dumps(request).encode(), timeout=30) as response:
            return json.load(response)
    except OSError:
        return None


def test_write_whose_commit_the_survivor_has_not_synced_is_kept(deployment):  # noqa: F811
    """A follower acknowledges a write, and crashes before the next entry. etcd's own forced start drops that write."""

    def is_follower(name):
        status = wait_until(lambda: call_etcd(deployment, name, "maintenance/status", {}), "etcd responds")
        return status.get("leader") != status["header"]["member_id"]

    leader, paused, survivor = sorted("abc", key=is_follower)
    entry = {"key": base64.b64encode(b"acknowledged").decode(), "value": base64.b64encode(b"{}").decode()}
    for pid in deployment.list_pids(paused):
        os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: call_etcd(deployment, leader, "kv/put", entry), "the two others commit the write")
    finally:
        deployment.crash_machines(survivor)
        deployment.destroy_machines(leader + paused)
    deployment.start_machines(survivor, "--force-new-cluster")
    response = wait_until(lambda: call_etcd(deployment, survivor, "kv/range", {"key": entry["key"]}), "etcd serves")
    assert [stored["value"] for stored in response.get("kvs", [])] == [entry["value"]]
