# Bug 508: fixed
"""etcd starts from an outdated copy that knows the leader's term, and a leader deletes that term's later results.

All machines lose power, so only the workers' disks know the later writes. The leader must confirm and delete nothing,
serve the results once the latest data is back, and keep their files after `catalog accept`.
With --control the latest data stays in place.
"""

import os
import signal
import subprocess
import sys

from catalog_helpers import read_record, wait_for_stored_catalog_version
from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until
from storage_cluster import build_long_result_job

REMEDY = "paulimesh catalog accept"


def list_worker_files():
    return set(deployment.directory.glob("data/*/*/files/[!_]*"))


def copy_etcd_data():
    """Return the leader's term in the copy. Unlike a restart, the short pause rarely ends that term."""
    term, pid = read_record(deployment, "n1", "cluster")["leader_term"], deployment.list_pids("n1")["etcd"]
    subprocess.run(["rm", "-rf", outdated_directory], check=True)
    os.kill(pid, signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", member_directory, outdated_directory], check=True)
    os.kill(pid, signal.SIGCONT)
    return term


def restart_with_other_etcd_data():
    deployment.kill_machines(*deployment.machines)
    deployment.stop_cluster()
    if not IS_CONTROL:
        temporary_directory = member_directory.rename(deployment.directory / "temporary")
        outdated_directory.rename(member_directory)
        temporary_directory.rename(outdated_directory)
    assert deployment.start_cluster(120)


def send_until_leader_responds(method, path, body):
    """Repeat the request while it is unavailable for another cause than the catalog, such as an election."""

    def send_request():
        status, document = deployment.send_request("n1", method, path, body)
        return (status not in (0, 503) or REMEDY in str(document)) and (status, document)

    return wait_until(send_request, 60) or deployment.send_request("n1", method, path, body)


def list_unknown_job_ids():
    return {job["id"] for job in client.fetch_document("catalog", "status", retry_seconds=60)["unknown_jobs"]}


with Deployment(3, etcd_count=1) as deployment:
    client = deployment.client
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    member_directory = deployment.get_machine_directory("n1") / "n1-etcd/member"
    outdated_directory = deployment.directory / "outdated-member"
    assert deployment.start_cluster(120)
    while True:
        copied_term = copy_etcd_data()
        expected_points = client.compute_results([build_long_result_job(1), build_job()])
        if read_record(deployment, "n1", "cluster")["leader_term"] == copied_term:
            break
    result_id, operator_id = expected_points
    expected_export = client.run_command("export", operator_id).stdout
    assert wait_until(lambda: not any(path.suffix == ".result" for path in list_worker_files()), 60)
    wait_for_stored_catalog_version(deployment, "n1", ["n2", "n3"])
    expected_files = list_worker_files()
    assert all(sum(job_id in path.name for path in expected_files) >= 2 for job_id in expected_points)

    restart_with_other_etcd_data()
    if not IS_CONTROL:
        assert wait_until(
            lambda: (
                "unknown_files_kept" in deployment.read_log("n1", "n1-coordinator")
                or not expected_files <= list_worker_files()
            ),
            120,
        )
        assert expected_files <= list_worker_files(), "the leader has deleted confirmed results"
        assert list_unknown_job_ids() == set(expected_points)
        for method, path, body in [
            ("POST", "/v1/jobs", build_job(1)),
            ("POST", "/v1/tokens", {"user": "ada"}),
            ("GET", f"/v1/jobs/{result_id}", None),
            ("DELETE", f"/v1/catalog/unknown-jobs/{result_id}", None),
        ]:
            status, document = send_until_leader_responds(method, path, body)
            assert status == 503, (path, status, document)
            assert REMEDY in document["error"]["message"], (path, document)
        assert REMEDY in client.fetch_document("workers")["message"]
        restart_with_other_etcd_data()
    assert not (errors := client.list_unreadable_results(expected_points, retry_seconds=60)), errors
    export = client.run_command("export", operator_id, retry_seconds=60)
    assert export.returncode == 0, export
    assert sorted(export.stdout.splitlines()) == sorted(expected_export.splitlines()), export
    assert not list_unknown_job_ids()
    if IS_CONTROL:
        sys.exit()

    restart_with_other_etcd_data()
    assert client.run_command("catalog", "accept", retry_seconds=60).returncode == 0
    client.compute_results([build_job(1, keeps_operator=False)])
    assert list_unknown_job_ids() == set(expected_points)
    assert expected_files <= list_worker_files()
    assert client.run_command("catalog", "discard", result_id).returncode == 0
    assert wait_until(lambda: not any(result_id in path.name for path in list_worker_files()), 60)
    assert list_unknown_job_ids() == {operator_id}
    assert {path for path in expected_files if operator_id in path.name} <= list_worker_files()
