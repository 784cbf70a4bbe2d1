# Bug 3: fixed
"""Changing the `host` of the etcd machines stops the cluster, and `--force-new-cluster` then destroys it.

The procedure is that of docs/operations.md, "Credentials": stop the cluster, change `host`, delete
`credentials/machines/NAME/`, and repeat steps 2 to 4. The members start from their disks with the previous peer URLs,
log `etcd_member_voting`, and never reach each other. The manual's only remedy is `--force-new-cluster` on one machine,
with empty data directories on the others. The forced member keeps its previous peer URL, so the first replacement
takes it for a machine that is no longer configured and removes it: the only voter. etcd panics at every later start,
also with `--force-new-cluster`.

The cluster must serve after the change and with the replacements. A refusal also passes, if the results are readable at
the end, if necessary after the previous hosts are restored. A refusal is a non-zero exit code of `machine start`, or a
supervisor's warning or error that contains "host" or a previous address while no member logs `etcd_member_voting`.

With --control, the same steps run with unchanged hosts.
"""

import re
import shutil
import sys
import time

from daemon_logs import save_daemon_logs
from deployment_helpers import CONTROL_ROLES, IS_CONTROL, Deployment, build_job, wait_until


def change_hosts(first_address_index):
    deployment.stop_cluster()
    for index, name in enumerate(list(deployment.machines), first_address_index):
        deployment.set_machine(name, index, CONTROL_ROLES)
        shutil.rmtree(deployment.directory / "credentials/machines" / name)
    deployment.write_file()


def is_cluster_ready():
    states = client.get_worker_states() or {}
    return all(states.get(name) == "up" and deployment.has_logged_vote(name) for name in deployment.machines)


def has_logged_refusal(names):
    lines = [
        line for name in names for line in deployment.read_log(name, offset=deployment.log_offsets[name]).splitlines()
    ]
    host_pattern = "|".join(["host", *(rf"{re.escape(host)}\b" for host in previous_hosts)])
    return not any(map(deployment.has_logged_vote, names)) and any(
        re.search(r'"level": ?"(warning|error)"', line) and re.search(host_pattern, line) for line in lines
    )


def force_new_cluster(timeout_seconds):
    """Start n1 alone with `--force-new-cluster`, and return (whether it serves, whether the start was refused)."""
    deployment.stop_cluster()
    if deployment.start_machine("n1", "--force-new-cluster").returncode != 0:
        return False, True
    is_serving = bool(wait_until(client.is_serving, timeout_seconds))
    return is_serving, not is_serving and has_logged_refusal(["n1"])


with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    expected_points = client.compute_results([build_job(seed, keeps_operator=False) for seed in range(3)])
    previous_hosts = [machine["host"] for machine in deployment.machines.values()]

    change_hosts(1 if IS_CONTROL else 11)
    exit_codes = [deployment.start_machine(name).returncode for name in deployment.machines]
    start_time = time.monotonic()
    is_serving_after_change = bool(wait_until(is_cluster_ready, 25))
    if not is_serving_after_change:
        save_daemon_logs(deployment.directory)  # A later step deletes two machines' logs.
    is_change_refused = not is_serving_after_change and (any(exit_codes) or has_logged_refusal(deployment.machines))
    print(
        f"serves {time.monotonic() - start_time:.0f} s after the documented procedure: {is_serving_after_change}; "
        f"refused: {is_change_refused}"
    )

    is_serving_after_force, is_force_refused = force_new_cluster(30)
    print(f"serves after --force-new-cluster: {is_serving_after_force}; refused: {is_force_refused}")
    is_serving_with_replacements = False
    if is_serving_after_force:
        for name in ("n2", "n3"):
            shutil.rmtree(deployment.get_machine_directory(name))
            deployment.start_machine(name)
        print("the replacements vote:", [bool(deployment.wait_for_vote(name, 10)) for name in ("n2", "n3")])
        is_serving_with_replacements = bool(wait_until(client.is_serving, 10))
        if not is_serving_with_replacements:
            print("serves after a second --force-new-cluster:", force_new_cluster(15)[0])
    errors = client.list_unreadable_results(expected_points)

    is_refused = not IS_CONTROL and (is_change_refused or is_force_refused)
    if errors and is_refused:
        change_hosts(1)
        print("serves with the previous hosts:", deployment.start_cluster())
        if client.list_unreadable_results(expected_points):
            print("serves with the previous hosts after --force-new-cluster:", force_new_cluster(30)[0])
        errors = client.list_unreadable_results(expected_points)
    print(
        "panics of etcd on n1:",
        [line[:120] for line in deployment.read_log("n1", "n1-etcd").splitlines() if line.startswith("panic")][:3],
    )
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
sys.exit(0 if not errors and (is_refused or (is_serving_after_change and is_serving_with_replacements)) else 1)
