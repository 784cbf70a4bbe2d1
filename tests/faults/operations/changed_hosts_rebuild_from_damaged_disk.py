# Bug 440: fixed
"""After a change of hosts, two etcd machines start their new cluster from a damaged disk beside an intact one.

One bit of a manifest is flipped on the Raft leader, whose log is the more advanced. The other supervisor, which
would repair the record before it joins, is then paused. The kept operator must survive.
"""

import os
import shutil
import signal

from deployment_helpers import CONTROL_ROLES, Deployment, build_job, wait_until

with Deployment(3, etcd_count=2) as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    (job_id,) = client.compute_results([build_job()])
    expected_terms = sorted(client.fetch_document("export", job_id, retry_seconds=100)["terms"])

    def transfer_leadership_to_n1():
        status = deployment.try_call_etcd("n1", "maintenance/status", {})
        member_id = status.get("header", {}).get("member_id")
        if member_id and status.get("leader") != member_id:
            deployment.try_call_etcd("n2", "maintenance/transfer-leadership", {"targetID": member_id})
        return member_id and status.get("leader") == member_id

    assert wait_until(transfer_leadership_to_n1, 120)
    for name in ("n3", "n2", "n1"):
        deployment.stop_machine(name)
    deployment.flip_bits("n1", f'(?s)paulimesh/checkpoints/{job_id}.{{1,40}}?\\{{"..'.encode())
    for index in (1, 2):
        deployment.set_machine(f"n{index}", 10 + index, CONTROL_ROLES)
        shutil.rmtree(deployment.directory / f"credentials/machines/n{index}")
    deployment.write_file()
    for name in deployment.machines:
        assert deployment.start_machine(name).returncode == 0
    rebuilt_names = wait_until(
        lambda: {name for name in ("n1", "n2") if "etcd_cluster_rebuilt" in deployment.read_log(name)}, 120, 0.02
    )
    assert rebuilt_names
    (other_name,) = {"n1", "n2"} - rebuilt_names
    os.kill(deployment.list_pids(other_name)["supervisor"], signal.SIGSTOP)
    assert wait_until(client.is_serving, 120)
    export = client.fetch_document("export", job_id, retry_seconds=100)
    assert export, "the kept operator is lost"
    assert sorted(export["terms"]) == expected_terms
    deployment.resume_machine(other_name)
    assert deployment.wait_for_vote(other_name, 180)
