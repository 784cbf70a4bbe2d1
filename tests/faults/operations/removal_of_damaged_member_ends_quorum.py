# Bug 540: fixed
"""Two of five etcd machines are down, and a new leader finds a damaged record on a third.

Its removal would leave two of four voters, so the record must be rewritten instead. With --control nothing is damaged.
"""

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until


def count_loads():
    return sum(deployment.read_log(name, f"{name}-coordinator").count('"jobs_loaded"') for name in live_names)


with Deployment(5, etcd_count=5) as deployment:
    client, live_names = deployment.client, ["n1", "n2", "n3"]
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    deployment.kill_machines("n4", "n5")
    database_path, pattern = deployment.get_machine_directory("n3") / "n3-etcd/member/snap/db", b'"state":"succeeded'
    assert wait_until(lambda: pattern in database_path.read_bytes(), 60)
    assert wait_until(client.is_serving, 120)
    if not IS_CONTROL:
        deployment.flip_bits("n3", pattern)
    load_count = count_loads()
    for name in live_names:
        deployment.kill_process(deployment.list_pids(name)["coordinator"])
    assert wait_until(lambda: count_loads() > load_count, 60), "no leader has loaded the jobs"
    assert len(deployment.list_voter_names("n1")) == 5
    assert not client.list_unreadable_results(expected_points, retry_seconds=60)
    assert client.compute_results([build_job(1, keeps_operator=False)])
