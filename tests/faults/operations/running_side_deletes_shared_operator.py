# Bug 194: fixed
"""The running side of two etcd histories replaces an operator that the other side still refers to.

All members know a finished job. n3 is down while n1 and n2 confirm another. After a power loss, n2 returns with its
earlier data and serves with n3, while n1's member stays out. An extension of the first job would replace its operator.

It must be refused, since the workers have seen writes that this side lacks. After `--force-new-cluster` on n1, the job
must export its first operator. With --control, no extension is requested.
"""

import sys

from catalog_helpers import wait_for_stored_catalog_version
from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until


def is_extension_refused_with_remedy():
    """A request that overlaps an election fails with another message."""
    extension = client.run_command("extend", job_id, "--repeat", 6, retry_seconds=2)
    assert extension.returncode != 0, extension
    return "paulimesh catalog accept" in extension.stderr


with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    (job_id,) = client.compute_results([build_job()])
    expected_export = client.run_command("export", job_id)
    assert expected_export.returncode == 0, expected_export.stderr
    operator_paths = list(deployment.directory.rglob("*.state"))
    deployment.stop_machine("n3")
    with deployment.roll_back_etcd_data("n2"):
        client.compute_results([build_job(1, keeps_operator=False)])
        wait_for_stored_catalog_version(deployment, "n1", ["n1", "n2"])
        deployment.kill_machines("n1")
    for name in ("n2", "n3"):
        deployment.start_machine(name)
    assert wait_until(client.is_serving, 120)
    deployment.start_machine("n1")
    assert wait_until(lambda: "has writes that the running cluster lacks" in deployment.read_log("n1"), 120)

    if not IS_CONTROL:
        assert wait_until(is_extension_refused_with_remedy, 60), "no refusal names `paulimesh catalog accept`"
        assert all(path.exists() for path in operator_paths)

    deployment.keep_data_of("n1")
    export = client.run_command("export", job_id, retry_seconds=30)
    print(f"export after the remedy: exit code {export.returncode} {export.stderr.strip()}")
sys.exit(0 if sorted(export.stdout.splitlines()) == sorted(expected_export.stdout.splitlines()) else 1)
