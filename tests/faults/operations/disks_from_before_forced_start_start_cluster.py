# Bug 447: fixed, slow
"""Two etcd machines that a forced start has replaced get the role back, and start their cluster without a survey.

n4 and n5 respond with later writes, and n1 is down. With --control the disks of n2 and n3 have been moved away.
"""

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment(5) as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    deployment.stop_cluster()
    start = deployment.start_machine("n1", "--force-new-cluster")
    assert start.returncode == 0, start
    assert deployment.wait_for_vote("n1", 120)
    deployment.stop_machine("n1")
    deployment.set_etcd_machines("n1", "n4", "n5")
    for name in ("n1", "n4", "n5"):
        assert deployment.start_machine(name).returncode == 0
    assert all(deployment.wait_for_vote(name, 120) for name in ("n1", "n4", "n5"))
    assert wait_until(client.is_serving, 120)
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()
    deployment.set_etcd_machines("n1", "n2", "n3")
    for name in ("n5", "n4", "n3", "n2"):
        if IS_CONTROL and name in ("n2", "n3"):
            deployment.erase_etcd_data(name)
        assert deployment.start_machine(name).returncode == 0
    assert not wait_until(client.is_serving, 40), client.list_unreadable_results(expected_points)
