# Bug 280: fixed
"""A forced start that reduces three etcd machines to one loses the writes that the remaining member lacks.

n2 and n3 confirm a job and a revocation while n1 is stopped. The forced start of n1 must be refused and change nothing,
whether they run their members, are stopped or run as workers, and whether or not the file lists them. The remedy that
the last refusal names must keep both writes, and the data of n2 and n3.
"""

import shutil

from deployment_helpers import Deployment, build_job


def assert_forced_start_is_refused(listed_names, expected_text):
    def list_file_versions():
        return {path: path.stat().st_mtime_ns for path in etcd_directory.rglob("*")}

    deployment.machines = {name: machines[name] for name in listed_names}
    deployment.write_file()
    expected_versions = list_file_versions()
    process = deployment.start_machine("n1", "--force-new-cluster")
    assert process.returncode == 2, process
    assert expected_text in process.stderr, process
    assert list_file_versions() == expected_versions


with Deployment() as deployment:
    client, machines = deployment.client, deployment.machines
    etcd_directory = deployment.get_machine_directory("n1") / "n1-etcd"
    assert deployment.start_cluster(120)
    token_id = client.fetch_document("token", "issue", "alice", "--json", retry_seconds=100)["id"]
    deployment.stop_machine("n1")
    assert client.run_command("token", "revoke", token_id, retry_seconds=100).returncode == 0
    expected_points = client.compute_results([build_job(keeps_operator=False)])

    for name in ("n2", "n3"):
        machines[name]["roles"] = ["worker"]
    for names in (["n1"], machines):
        assert_forced_start_is_refused(names, "still runs an etcd member")
    deployment.stop_cluster()
    for names in (["n1"], machines):
        assert_forced_start_is_refused(names, "start the other machines first")
    for name in ("n2", "n3"):
        assert deployment.start_machine(name).returncode == 0
    assert_forced_start_is_refused(machines, "n2 has later writes")

    # n3 was stopped last, so its log may have one more transaction.
    for name in ("n2", "n3"):
        shutil.rmtree(etcd_directory)
        shutil.copytree(deployment.get_machine_directory(name) / f"{name}-etcd", etcd_directory)
        start = deployment.start_machine("n1", "--force-new-cluster")
        if "n3 has later writes" not in start.stderr:
            break
    assert start.returncode == 0, start

    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}
    assert client.fetch_document("token", "list", retry_seconds=100)["tokens"] == []
    assert all(deployment.has_job_record_on_disk(name, *expected_points) for name in ("n2", "n3"))
