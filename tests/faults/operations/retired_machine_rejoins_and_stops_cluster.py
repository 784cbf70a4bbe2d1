# Bug 385: fixed
"""A retired etcd machine that was down during the reduction to one boots with its previous deployment file.

It becomes a voter of the reduced cluster. When it restarts with the current file, the only etcd machine has no quorum.
"""

import shutil

from deployment_helpers import Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    previous_path = shutil.copy(deployment.path, deployment.directory / "previous.json")
    deployment.stop_machine("n3")
    assert wait_until(client.is_serving, 120)
    expected_points |= client.compute_results([build_job(1, keeps_operator=False)])
    for name in ("n2", "n1"):
        deployment.stop_machine(name)
    start = deployment.start_machine("n1", "--force-new-cluster")
    assert start.returncode == 0, start
    assert deployment.wait_for_vote("n1", 120)
    deployment.stop_machine("n1")
    deployment.set_etcd_machines("n1")
    for name in ("n1", "n2"):
        assert deployment.start_machine(name).returncode == 0
    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}

    assert deployment.start_machine("n3", path=previous_path).returncode == 0
    assert wait_until(
        lambda: deployment.has_logged_vote("n3") or "give this machine the etcd role" in deployment.read_log("n3"), 120
    )
    deployment.stop_machine("n3")
    assert deployment.start_machine("n3").returncode == 0
    assert deployment.list_voter_names("n1") == ["n1"]
    assert client.list_unreadable_results(expected_points, retry_seconds=100) == {}

    # With the role in all files again, it joins.
    deployment.stop_cluster()
    deployment.set_etcd_machines("n1", "n3")
    assert deployment.start_cluster(120)
