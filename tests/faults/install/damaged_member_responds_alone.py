# Bug 620: fixed
"""If only the etcd member with a damaged record responds for 2 s, a new leader drops that record for its whole term.

The two intact members still vote, but their client ports drop all packets, as if their databases were blocked in a
commit. That ends once the new leader has read the tokens, or has logged that it cannot. Control: no packet is dropped.
"""

from deployment_helpers import IS_CONTROL, SETUP_TIMEOUT_SECONDS, Deployment, wait_until
from storage_cluster import run_shell
from token_helpers import damage_token_key, exit_with_token_verdict, issue_tokens, replace_leader


def has_read_tokens():
    logs = "".join(deployment.read_log(name, f"{name}-coordinator") for name in deployment.machines)
    return "record_damaged" in logs or "no second member has responded" in logs


with Deployment() as deployment:
    assert deployment.start_cluster(), "the cluster did not start"
    expected_tokens = issue_tokens(deployment, 3)
    damaged_name, *intact_names = deployment.list_etcd_machines()
    hosts = ", ".join(deployment.machines[name]["host"] for name in intact_names)
    if not IS_CONTROL:
        run_shell(
            "nft 'add table ip loss; add chain ip loss input { type filter hook input priority 0; };"
            f"add rule ip loss input ip daddr {{ {hosts} }} tcp dport 7702 drop'"
        )
    damage_token_key(deployment, damaged_name, expected_tokens[1]["id"])
    replace_leader(deployment)
    if not IS_CONTROL:
        assert wait_until(has_read_tokens, SETUP_TIMEOUT_SECONDS), "precondition: no leader has read the damaged key"
        run_shell("nft delete table ip loss")
    exit_with_token_verdict(deployment, expected_tokens)
