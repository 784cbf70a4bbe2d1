# Bug 447: fixed, slow
"""After a reduction to n1, the retired disks start a cluster although n1 responds with later writes.

The role moves from n1 to n2, n3 and n4. They must stay out, as after any other change of roles (bug 387).
"""

from deployment_helpers import Deployment, build_job, wait_until

with Deployment(4) as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    deployment.reduce_to_first_machine("n2", "n3", "n4")
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    deployment.stop_cluster()
    deployment.set_etcd_machines("n2", "n3", "n4")
    for name in deployment.machines:
        assert deployment.start_machine(name).returncode == 0

    def is_blocked():
        return any("n1 has no etcd role" in deployment.read_log(name) for name in ("n2", "n3"))

    assert wait_until(lambda: client.is_serving() or is_blocked(), 120)
    # After 20 s, the blocked member counts as unreachable.
    assert not wait_until(client.is_serving, 30), client.list_unreadable_results(expected_points)
    deployment.stop_cluster()
    deployment.set_etcd_machines("n1")
    assert deployment.start_cluster(120)
    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}
