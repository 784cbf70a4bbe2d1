"""No job is confirmed into etcd files that are no longer at their paths (bug 509)."""

import shutil

from cluster_jobs import make_chain_job
from local_cluster import wait_until
from test_deployment import deployment  # noqa: F401


def test_local_cluster_confirms_jobs_only_while_a_majority_has_its_files(start_cluster):
    cluster = start_cluster(1)
    leader_index = cluster.list_names("coordinator").index(cluster.get_leader())
    member_paths = [cluster.directory / f"etcd-{index}/member" for index in range(2)]

    def submit_job(request_id):
        target = f"/v1/jobs?request_id={request_id}"
        return cluster.api.send_once(leader_index, "POST", target, make_chain_job(repeat=2), 60)

    for path, expected_status in zip(member_paths, (201, 503), strict=True):
        shutil.copytree(path.rename(path.with_name("moved")), path)
        response = submit_job(path.parent.name)
        assert response.status == expected_status
    assert "2 of 3 etcd members do not run on the files" in str(response.body)
    for path in member_paths:
        shutil.rmtree(path)
        path.with_name("moved").rename(path)
    wait_until(lambda: submit_job("later").status in (200, 201), "a submission is confirmed")


def test_deleted_files_of_one_member_need_no_operator_and_those_of_all_a_restart(deployment):  # noqa: F811
    def read_log(name):
        return (deployment.directory / "data" / name / "logs/supervisor.log").read_text()

    def delete_etcd_directory(name):
        path = deployment.directory / "data" / name / f"{name}-etcd"
        shutil.rmtree(path.rename(path.with_name("deleted")))

    job_ids = [deployment.client.submit_job(make_chain_job(repeat=2))]
    vote_count = read_log("a").count("etcd_member_voting")
    delete_etcd_directory("a")
    wait_until(lambda: read_log("a").count("etcd_member_voting") > vote_count, "a has joined again")
    job_ids.append(deployment.client.submit_job(make_chain_job(repeat=3)))
    for name in "abc":
        delete_etcd_directory(name)
    wait_until(lambda: any("has been restored" in read_log(name) for name in "abc"), "a supervisor names the remedy")
    deployment.stop_machines("abc")
    deployment.start_machines("abc")
    assert [deployment.client.wait_for_result(job_id)["state"] for job_id in job_ids] == ["succeeded"] * 2
