# Bug 278: fixed
"""An empty cluster starts if the role of the only etcd machine moves without its data.

The new etcd machine must stay out and name the data: first that of the previous machine, which runs as a worker, and
then, with that one stopped, the files of another worker. With the previous file the results must be readable.
"""

from deployment_helpers import CONTROL_ROLES, Deployment, build_job, wait_until


def assert_bootstrap_is_blocked(worker_name, expected_text, duration_seconds):
    for name in (worker_name, "n3"):
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(lambda: deployment.has_logged_vote("n3") or expected_text in deployment.read_log("n3"), 120)
    assert not deployment.wait_for_vote("n3", duration_seconds), "an empty cluster has started"
    deployment.stop_machine("n3")  # First, since it would rightly start once the worker no longer responds.
    deployment.stop_cluster()
    assert not (deployment.get_machine_directory("n3") / "n3-etcd/member").exists(), "an empty cluster has started"


with Deployment(2, 1) as deployment:
    deployment.machines["n2"]["data_directory"] = "data-n2"
    deployment.write_file()
    assert deployment.start_cluster(120)
    expected_points = deployment.client.compute_results([build_job()])
    deployment.stop_cluster()

    deployment.machines["n1"]["roles"] = ["worker"]
    deployment.set_machine("n3", 3, CONTROL_ROLES)
    deployment.machines["n3"]["data_directory"] = "data-n3"
    deployment.write_file()
    assert_bootstrap_is_blocked("n1", "n1 has n1/n1-etcd", 60)
    assert_bootstrap_is_blocked("n2", "n2 has files of jobs", 15)

    del deployment.machines["n3"]
    deployment.machines["n1"]["roles"] = CONTROL_ROLES
    deployment.write_file()
    assert deployment.start_cluster(120)
    assert deployment.client.list_unreadable_results(expected_points, retry_seconds=100) == {}
