# Bug 387: fixed
"""Three etcd machines become two, which start although the retired one responds with later confirmed writes.

n2 and n3 confirm a job after n1 has stopped, and the disk of n2 is then rolled back.
"""

from deployment_helpers import Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    with deployment.roll_back_etcd_data("n2"):
        deployment.stop_machine("n1")
        assert wait_until(client.is_serving, 120)
        expected_points = client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()

    def is_blocked():
        return any("n3 has no etcd role" in deployment.read_log(name) for name in ("n1", "n2"))

    deployment.set_etcd_machines("n1", "n2")
    for name in ("n3", "n2", "n1"):
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(lambda: client.is_serving() or is_blocked(), 120)
    # After 20 s, the blocked member counts as unreachable.
    assert not wait_until(client.is_serving, 30), client.list_unreadable_results(expected_points)
    deployment.stop_cluster()
    deployment.set_etcd_machines("n1", "n2", "n3")
    assert deployment.start_cluster(120)
    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}
