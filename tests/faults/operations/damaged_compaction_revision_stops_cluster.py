# Bug 435: fixed, slow
"""One flipped bit in `finishedCompactRev` of one of three members stops the cluster.

The compaction stands for the automatic one that etcd does every 10 minutes. With --control no bit is flipped.
n1 and then all coordinators restart. With --cold all machines restart instead, and the outcome depends on timing.
"""

import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    expected_points = client.compute_results([build_job()])
    revision = deployment.call_etcd("n2", "maintenance/status", {})["header"]["revision"]
    deployment.call_etcd("n2", "kv/compaction", {"revision": revision, "physical": True})
    time.sleep(1)
    is_cold_start = "--cold" in sys.argv
    for name in ("n3", "n2", "n1") if is_cold_start else ("n1",):
        deployment.stop_machine(name)
    if not IS_CONTROL:
        deployment.flip_bits("n1", b"finishedCompactRev" + b"\0" * 6)
    if is_cold_start:
        is_ready = deployment.start_cluster(40)
    else:
        assert deployment.restart_machine("n1")
        for name in deployment.machines:
            deployment.kill_process(deployment.list_pids(name)["coordinator"])
        is_ready = wait_until(client.is_serving, 40)
    for name in deployment.machines:
        print(name, deployment.try_call_etcd(name, "maintenance/status", {}).get("header"))
        print("leader_failed events:", deployment.read_log(name, name + "-coordinator").count("another revision"))
        if "--verbose" in sys.argv:
            print(deployment.read_log(name)[-500:], deployment.read_log(name, name + "-coordinator")[-1200:])
    assert is_ready, client.list_unreadable_results(expected_points, retry_seconds=1)
    assert client.list_unreadable_results(expected_points) == {}
    client.compute_results([build_job(1)])
