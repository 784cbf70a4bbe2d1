"""Damages the key of a token in one etcd database, and compares the tokens that a new leader lists."""

import sys

from deployment_helpers import SETUP_TIMEOUT_SECONDS, wait_until


def list_tokens(deployment):
    status, document = deployment.call_api("n1", "GET", "/v1/tokens")
    assert status == 200, document
    return document["tokens"]


def issue_tokens(deployment, token_count):
    """Return the listing of `token_count` new tokens."""
    token_ids = [deployment.client.issue_token(f"user{index}") for index in range(token_count)]
    tokens = list_tokens(deployment)
    assert sorted(token["id"] for token in tokens) == sorted(token_ids), (tokens, token_ids)
    return tokens


def damage_token_key(deployment, name, token_id):
    """Turn "tokens" into "dokens" in the database of `name`."""
    deployment.flip_bits(name, f"paulimesh/t(?=okens/{token_id})".encode(), mask=0x10)


def replace_leader(deployment):
    """Kill the leading coordinator, and wait until another process has the lease."""
    leader_name = deployment.find_leader_name()
    lease_count = deployment.count_coordinator_events("lease_acquired")
    deployment.kill_process(deployment.list_pids(leader_name)["coordinator"])
    assert wait_until(
        lambda: deployment.count_coordinator_events("lease_acquired") > lease_count, SETUP_TIMEOUT_SECONDS
    ), "no coordinator was elected"


def exit_with_token_verdict(deployment, expected_tokens):
    tokens = list_tokens(deployment)
    unexpected_tokens = [token for token in tokens if token not in expected_tokens]
    print(f"{len(expected_tokens)} tokens were issued and {len(tokens)} are listed; unexpected: {unexpected_tokens}")
    sys.exit(1 if unexpected_tokens or len(tokens) != len(expected_tokens) else 0)
