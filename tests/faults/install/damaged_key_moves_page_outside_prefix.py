# Bug 11: fixed
"""One flipped key bit in one etcd database makes the leader load records of other prefixes: `token list` gains an empty
token.

The damaged key is the last of a full page, so it becomes the start of the next page, although it is outside the prefix.
Control: the same flip in the key before it.
"""

from deployment_helpers import IS_CONTROL, Deployment
from token_helpers import damage_token_key, exit_with_token_verdict, issue_tokens, replace_leader

PAGE_ENTRY_COUNT = 64

with Deployment() as deployment:
    assert deployment.start_cluster(), "the cluster did not start"
    expected_tokens = issue_tokens(deployment, PAGE_ENTRY_COUNT + 6)
    token_id = sorted(token["id"] for token in expected_tokens)[PAGE_ENTRY_COUNT - (2 if IS_CONTROL else 1)]
    damage_token_key(deployment, deployment.list_etcd_machines()[1], token_id)
    replace_leader(deployment)
    exit_with_token_verdict(deployment, expected_tokens)
