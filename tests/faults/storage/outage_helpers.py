"""Blocks the data ports of a local cluster, and finishes a job after an outage."""

import os
import sys

from storage_cluster import run_shell


def enter_network_namespace():
    """Re-execute this script in a private network namespace. Needs root."""
    if not os.environ.get("HAS_NETWORK_NAMESPACE"):
        os.environ["HAS_NETWORK_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-u", *sys.argv])
    run_shell("ip link set lo up")


def block_data_ports(cluster, names, verdict):
    """Apply the nftables `verdict` to packets for the workers `names`. Needs `enter_network_namespace`."""
    command_lines = [cluster.command_lines[name] for name in names]
    ports = ", ".join(line[line.index("--address") + 1].rsplit(":", 1)[1] for line in command_lines)
    run_shell(
        "nft 'add table inet fault; add chain inet fault input { type filter hook input priority 0; }; "
        f"add rule inet fault input tcp dport {{ {ports} }} {verdict}'"
    )


def finish_drained_job(cluster, job_id):
    """Undrain all workers, wait until the job has succeeded, and return the indices of the started runs."""
    start_count = len(cluster.list_log_events("coordinator", "attempt_started"))
    for name in cluster.list_names("worker"):
        assert cluster.run_command("undrain", name).returncode == 0
    assert cluster.wait_for_job(job_id, 600)["state"] == "succeeded"
    return {event["run"] for event in cluster.list_log_events("coordinator", "attempt_started")[start_count:]}
