# Bug 239: fixed
"""Changing the hosts of a deployment file without `name` fields silently starts a new, empty cluster.

A host then selects the subdirectory of `data_directory`, so each member has an empty one. The members must stay out and
name the remedy, after which the results must be readable.
"""

import json
import shutil
import sys

from deployment_helpers import CONTROL_ROLES, Deployment, build_job, run_binary, wait_until


def list_hosts(first_index):
    return [f"{deployment.network}.{first_index + offset}" for offset in range(3)]


def start_machines(hosts, names=None):
    """Write the file and the credentials, and start the machines."""
    machines = [{"host": host, "listen": host, "roles": CONTROL_ROLES} for host in hosts]
    for machine, name in zip(machines, names or [], strict=False):
        machine["name"] = name
    shutil.rmtree(deployment.directory / "credentials/machines")
    deployment.path.write_text(json.dumps({"defaults": deployment.defaults, "machines": machines}))
    assert run_binary("credentials", deployment.path).returncode == 0
    for name in names or hosts:
        deployment.start_machine(name)


with Deployment() as deployment:
    client = deployment.client
    first_hosts, second_hosts = list_hosts(1), list_hosts(11)
    start_machines(first_hosts)
    assert all(deployment.wait_for_vote(name, 120) for name in first_hosts)
    assert wait_until(client.is_serving, 120)
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    for name in first_hosts:
        deployment.stop_machine(name)

    start_machines(second_hosts)
    assert wait_until(lambda: client.is_serving() or 'set its \\"name' in deployment.read_log(second_hosts[0]), 120)
    assert not client.is_serving(), "an empty cluster serves"
    for name in second_hosts:
        deployment.stop_machine(name)

    start_machines(second_hosts, first_hosts)
    errors = client.list_unreadable_results(expected_points, retry_seconds=100)
print(f"unreadable results after the remedy: {errors}")
sys.exit(1 if errors else 0)
