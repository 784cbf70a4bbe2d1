# Bug 442: fixed, slow
"""After a reduction to n1 and a return to three etcd roles, the two retired disks start the previous cluster.

n1 has confirmed a job alone, and starts late. n2 and n3 must wait for it.
"""

from deployment_helpers import Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    deployment.reduce_to_first_machine("n2", "n3")
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()

    deployment.set_etcd_machines("n1", "n2", "n3")
    for name in ("n2", "n3"):
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(lambda: client.is_serving() or "needs all machines" in deployment.read_log("n2"), 120)
    assert not wait_until(client.is_serving, 15), client.list_unreadable_results(expected_points)
    assert deployment.start_cluster(180)
    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}
