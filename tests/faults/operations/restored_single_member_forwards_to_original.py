# Bug 384: fixed
"""A backup of a cluster with one etcd machine, restored on spare hosts, forwards its requests to the original.

The backup follows a power loss, and so has the `leader` key with the original's URL. The spare cluster must list only
the backup's job, and its deletion must not reach the original.
"""

import shutil
import subprocess

from deployment_helpers import Deployment, build_job

with Deployment(2, etcd_count=1) as original, Deployment(2, etcd_count=1) as spare:
    for index, (name, machine) in enumerate(original.machines.items(), 11):
        spare.set_machine(name, index, machine["roles"])
    shutil.rmtree(spare.directory / "credentials/machines")
    for name in ("ca.key", "ca.pem", "administrator.token"):
        shutil.copy(original.directory / "credentials" / name, spare.directory / "credentials")
    spare.write_file()
    assert original.start_cluster(120)
    backup_points = original.client.compute_results([build_job()])
    original.kill_machines("n1")
    original.stop_cluster()
    subprocess.run(["cp", "-a", "--sparse=always", original.directory / "data", spare.directory], check=True)
    assert original.start_cluster(120)
    expected_points = backup_points | original.client.compute_results([build_job(1)])

    for name in ("n2", "n1"):
        assert spare.start_machine(name).returncode == 0
    listed_ids = [job["id"] for job in spare.client.fetch_document("jobs", retry_seconds=100)["jobs"]]
    assert spare.client.list_unreadable_results(backup_points, retry_seconds=100) == {}
    assert spare.client.run_command("delete", *listed_ids, retry_seconds=100).returncode == 0
    errors = original.client.list_unreadable_results(expected_points, retry_seconds=100)
    assert errors == {}, errors
    assert listed_ids == list(backup_points)
