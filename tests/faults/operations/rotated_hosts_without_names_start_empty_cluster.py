# Bug 278: fixed
"""Machines without `name` fields that exchange their hosts silently start a new, empty cluster.

Each `data_directory` then has its etcd data under the name of another listed machine. The members must stay out and
name the remedy, after which the results must be readable. In a second rotation only one etcd machine has such data,
as if the other two had been workers.
"""

import shutil
import sys

from deployment_helpers import CONTROL_ROLES, Deployment, build_job, wait_until


def start_machines(hosts, names=None, first_disk_index=0):
    """Write the file and the credentials, and start the machines. The index of a host selects its disk."""
    deployment.machines = {
        name: {"host": host, "listen": host, "roles": CONTROL_ROLES, "data_directory": f"disk{index}"}
        | ({"name": name} if names else {})
        for index, (host, name) in enumerate(zip(hosts, names or hosts, strict=True), first_disk_index)
    }
    shutil.rmtree(deployment.directory / "credentials/machines")
    deployment.write_file()
    for name in deployment.machines:
        process = deployment.start_machine(name)
        assert process.returncode == 0, process.stderr


with Deployment() as deployment:
    client = deployment.client
    first_hosts = [machine["host"] for machine in deployment.machines.values()]
    rotated_hosts = first_hosts[1:] + first_hosts[:1]
    start_machines(first_hosts)
    assert all(deployment.wait_for_vote(name, 120) for name in first_hosts)
    assert wait_until(client.is_serving, 120)
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()

    for first_disk_index in (0, 2):
        start_machines(rotated_hosts, first_disk_index=first_disk_index)
        assert wait_until(
            lambda: (
                client.is_serving() or all('set its \\"name' in deployment.read_log(name) for name in rotated_hosts)
            ),
            120,
        )
        assert not client.is_serving(), f"an empty cluster serves with {first_disk_index=}"
        deployment.stop_cluster()

    start_machines(rotated_hosts, first_hosts)
    errors = client.list_unreadable_results(expected_points, retry_seconds=100)
print(f"unreadable results after the remedy: {errors}")
sys.exit(1 if errors else 0)
