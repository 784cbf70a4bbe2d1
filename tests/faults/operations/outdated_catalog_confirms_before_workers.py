# Bug 583: fixed
"""etcd starts from an outdated copy, and the workers start over 4.5 s after the leader, which confirms a job meanwhile.

The workers then reveal the missing writes. The remedy that the leader names, restoring the latest data, loses that job
without a message. With --control the workers start first, and the submission is refused.
"""

import json
import shutil

from catalog_helpers import wait_for_stored_catalog_version
from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

WORKER_NAMES = ("n2", "n3")


def start_workers():
    for name in WORKER_NAMES:
        deployment.start_machine(name)
    assert wait_until(lambda: (client.fetch_document("catalog", "status") or {}).get("is_behind"), 120)


def exchange_etcd_data():
    deployment.stop_cluster()
    temporary_directory = member_directory.rename(deployment.directory / "temporary")
    other_directory.rename(member_directory)
    temporary_directory.rename(other_directory)


with Deployment(3, etcd_count=1, memory="200MiB") as deployment:
    client = deployment.client
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    assert deployment.start_cluster(120)
    deployment.stop_cluster()
    member_directory = deployment.get_machine_directory("n1") / "n1-etcd/member"
    other_directory = shutil.copytree(member_directory, deployment.directory / "other-member")
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job(0)])
    wait_for_stored_catalog_version(deployment, "n1", WORKER_NAMES)

    exchange_etcd_data()
    deployment.start_machine("n1")
    if IS_CONTROL:
        start_workers()
    assert wait_until(client.is_serving, 120)
    submission = client.run_command("submit", "-", "--json", input_text=json.dumps(build_job(1)), retry_seconds=10)
    start_workers()

    exchange_etcd_data()
    assert deployment.start_cluster(120)
    assert not (errors := client.list_unreadable_results(expected_points, retry_seconds=60)), errors
    if submission.returncode == 0:
        status = client.run_command("status", json.loads(submission.stdout)["id"])
        assert status.returncode == 0, f"a confirmed job is lost: {status.stderr}"
