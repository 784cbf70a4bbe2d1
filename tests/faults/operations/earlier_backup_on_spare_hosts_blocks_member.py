# Bug 195: fixed
"""After a backup of 34befef is restored on other hosts, the machine that was stopped first never rejoins etcd.

The machines are stopped in turn for a backup, the leader's first, so another coordinator leads briefly. The current
build starts the data under new hosts and rebuilds the etcd cluster. The first machine's disk is a plain prefix of the
others, but its supervisor logs that it "has writes that the running cluster lacks" and stays out for good. The cluster
has two voters, and stops when one of them is lost.

Such a release records only its last leader, so the script deletes the key `paulimesh/history`. All three members must
vote. With --control, the key stays.
"""

import base64
import shutil
import sys
import time

from deployment_helpers import CONTROL_ROLES, IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    expected_points = client.compute_results([build_job(keeps_operator=False)])
    first_name = client.fetch_document("workers")["leader"].removesuffix("-coordinator")
    deployment.stop_machine(first_name)
    time.sleep(3)
    assert wait_until(client.is_serving, 30)
    if not IS_CONTROL:
        request = {"key": base64.b64encode(b"paulimesh/history").decode()}
        etcd_name = min(deployment.machines.keys() - {first_name})
        assert "kvs" in deployment.call_etcd_with_retries(etcd_name, "kv/range", request)
        deployment.call_etcd_with_retries(etcd_name, "kv/deleterange", request)
    deployment.stop_cluster()

    for index, name in enumerate(list(deployment.machines), 11):
        deployment.set_machine(name, index, CONTROL_ROLES)
        shutil.rmtree(deployment.directory / "credentials/machines" / name)
    deployment.write_file()
    are_all_voting = deployment.start_cluster(50)
    print("all members vote:", are_all_voting)
    log = deployment.read_log(first_name, offset=deployment.log_offsets[first_name])
    print(*(line for line in log.splitlines() if "etcd_member_blocked" in line), sep="\n")
    errors = client.list_unreadable_results(expected_points)
    print(f"{len(errors)} of {len(expected_points)} delivered results are unreadable: {errors}")
sys.exit(0 if are_all_voting and not errors else 1)
