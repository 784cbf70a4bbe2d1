# Bug 441: fixed
"""A flipped bit in the tombstone of a revoked token passes the disk check, and a forced start revives the token.

The bit is in the deleted key on n1, and in the suffix `t` of the tombstone's revision on n2. n3 is intact.
"""

from deployment_helpers import Client, Deployment, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    user_directory = deployment.directory / "eve"
    token = client.fetch_document("token", "issue", "eve", "--json", "--output", user_directory, retry_seconds=100)
    assert client.run_command("token", "revoke", token["id"], retry_seconds=100).returncode == 0
    key = f"paulimesh/tokens/{token['id']}".encode()
    database_paths = list(deployment.directory.glob("data/*/*-etcd/member/snap/db"))

    def wait_until_stored(text):
        assert wait_until(lambda: all(text in path.read_bytes() for path in database_paths), 120)

    wait_until_stored(b"t\n" + bytes([len(key)]) + key)
    # The pages of a database are written before the header that commits them, but a later commit follows both.
    wait_until_stored(client.fetch_document("token", "issue", "bob", "--json", retry_seconds=100)["id"].encode())
    for name in ("n3", "n2", "n1"):
        deployment.stop_machine(name)
    deployment.flip_bits("n1", b"(?s)t\n." + key)
    deployment.flip_bits("n2", b"(?s)t(?=\n." + key + b")")

    deployment.set_etcd_machines("n1")
    for name in ("n2", "n3"):
        assert deployment.start_machine(name).returncode == 0
    start = deployment.start_machine("n1", "--force-new-cluster")
    if start.returncode == 0 and wait_until(client.is_serving, 120):
        print("the revoked token is valid:", Client(user_directory).is_serving())
    assert start.returncode == 2, start

    deployment.stop_cluster()
    deployment.set_etcd_machines("n1", "n2", "n3")
    for name in ("n1", "n2"):
        assert deployment.start_machine(name).returncode == 0
        assert wait_until(lambda name=name: "etcd_disk_damaged" in deployment.read_log(name), 120), name
        deployment.stop_machine(name)
