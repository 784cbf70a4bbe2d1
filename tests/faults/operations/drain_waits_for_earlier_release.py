# Bug 1222: fixed, slow
"""After `catalog accept`, a worker with files of the missing writes is drained.

The only free target runs a release with another arithmetic version. With --control it runs this release.
"""

import os
import shutil
import sys
import time

from catalog_helpers import wait_for_stored_catalog_version
from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment(3, etcd_count=1, memory="200MiB") as deployment:
    client = deployment.client
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    assert deployment.start_cluster()
    client.compute_results([build_job(0)])
    deployment.stop_cluster()
    member_directory = deployment.get_machine_directory("n1") / "n1-etcd/member"
    earlier_directory = shutil.copytree(member_directory, deployment.directory / "earlier-member")
    assert deployment.start_cluster(120)
    (job_id,) = client.compute_results([build_job(1)])
    wait_for_stored_catalog_version(deployment, "n1", ("n2", "n3"))
    deployment.stop_cluster()
    shutil.rmtree(member_directory)
    earlier_directory.rename(member_directory)
    deployment.set_machine("n4", 4, ["worker"])
    deployment.write_file()
    assert deployment.start_cluster(120)
    assert wait_until(lambda: (client.fetch_document("catalog", "status") or {}).get("is_behind"), 60)
    assert client.run_command("catalog", "accept").returncode == 0
    assert wait_until(lambda: client.fetch_document("catalog", "status")["unknown_jobs"], 60)
    deployment.stop_machine("n4")
    deployment.start_machine("n4", binary=None if IS_CONTROL else os.environ["PAULIMESH_OTHER_BINARY"])
    time.sleep(6)
    process = client.run_command("drain", "n2", "--wait", timeout_seconds=40)
    print("drain:", process.returncode, process.stderr.strip(), client.get_worker_states())
    if process.returncode != 0:
        sys.exit("FAULT: the drain does not end")
