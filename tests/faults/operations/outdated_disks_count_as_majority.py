# Bug 387: fixed
"""After a change of roles, the disks of earlier members count as a majority, and a start drops confirmed writes.

etcd moves from n2 and n3 to n4 and n5, which confirm a job after n1 has stopped. With the first file's roles, n1 must
not become a new cluster while n4 and n5 are stopped.
"""

from deployment_helpers import Deployment, build_job, wait_until

with Deployment(5) as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    for previous_name, new_name, other_name in (("n2", "n4", "n3"), ("n3", "n5", "n4")):
        deployment.stop_machine(previous_name)
        deployment.set_etcd_machines("n1", other_name, new_name)
        for name in (new_name, "n1", other_name):
            assert deployment.restart_machine(name) or deployment.wait_for_vote(name, 120)
    deployment.stop_machine("n1")
    assert wait_until(client.is_serving, 120)
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()

    deployment.set_etcd_machines("n1", "n2", "n3")
    for name in ("n1", "n2", "n3"):
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(lambda: client.is_serving() or "data of earlier members" in deployment.read_log("n1"), 120)
    assert not wait_until(client.is_serving, 30), client.list_unreadable_results(expected_points)
    deployment.stop_cluster()
    deployment.set_etcd_machines("n1", "n4", "n5")
    assert deployment.start_cluster(120)
    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}
