# Bug 11: fixed
"""One flipped key bit in one etcd database makes the leader load records of other prefixes: `token list` gains an empty
token.

The damaged key is the last of a full page, so it becomes the start of the next page, although it is outside the prefix.
Control: the same flip in the key before it.
"""

import os
import re
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment

PAGE_ENTRY_COUNT = 64
PREFIX = b"paulimesh/tokens/"

with Deployment() as deployment:
    assert deployment.start_cluster(), "the cluster did not start"
    for index in range(PAGE_ENTRY_COUNT + 6):
        assert deployment.send_request("n1", "POST", "/v1/tokens", {"user": f"user{index}"})[0] == 201
    expected_tokens = deployment.client.fetch_document("token", "list")["tokens"]
    key = (
        PREFIX + sorted(token["id"] for token in expected_tokens)[PAGE_ENTRY_COUNT - (2 if IS_CONTROL else 1)].encode()
    )
    time.sleep(1)
    name = deployment.list_etcd_machines()[1]
    with (deployment.get_machine_directory(name) / f"{name}-etcd/member/snap/db").open("r+b") as file:
        for match in re.finditer(re.escape(key), file.read()):
            os.pwrite(file.fileno(), b"d", match.start() + PREFIX.index(b"t"))  # "t" with bit 4 flipped
    leader = next(
        name for name in deployment.machines if deployment.send_request(name, "GET", "/v1/health")[1]["is_leader"]
    )
    deployment.kill_process(deployment.list_pids(leader)["coordinator"])
    time.sleep(6)
    tokens = deployment.client.fetch_document("token", "list")["tokens"]
    unexpected_tokens = [token for token in tokens if token not in expected_tokens]
    print(f"{len(expected_tokens)} tokens were issued and {len(tokens)} are listed; unexpected: {unexpected_tokens}")
    sys.exit(1 if unexpected_tokens or len(tokens) != len(expected_tokens) else 0)
