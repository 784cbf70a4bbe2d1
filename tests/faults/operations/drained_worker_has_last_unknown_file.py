# Bug 1019: fixed, slow
"""A worker is reported as `drained` while it has the last copy of files without a record.

etcd starts from an earlier copy, and the operator runs `catalog accept`, which keeps those files. Both holders are then
drained and removed as the manual says. The latest etcd data is found afterwards, but the operator's files are gone.
With --control the workers are removed after the return to the latest data.
"""

import shutil
import sys

from catalog_helpers import wait_for_stored_catalog_version
from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until


def exchange_etcd_data():
    deployment.stop_cluster()
    temporary_directory = member_directory.rename(deployment.directory / "temporary")
    other_directory.rename(member_directory)
    temporary_directory.rename(other_directory)
    assert deployment.start_cluster(120)


def remove_workers():
    for name in ("n2", "n3"):
        process = client.run_command("drain", name, "--wait")
        print("drain:", process.returncode, process.stderr.strip(), client.get_worker_states())
        assert process.returncode == 0
        deployment.stop_machine(name)
        shutil.rmtree(deployment.get_machine_directory(name))
        del deployment.machines[name]
        deployment.write_file()
        assert wait_until(lambda name=name: client.run_command("forget", name).returncode == 0, 60)


with Deployment(3, etcd_count=1, memory="200MiB") as deployment:
    client = deployment.client
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    assert deployment.start_cluster(120)
    client.compute_results([build_job(0)])
    deployment.stop_cluster()
    member_directory = deployment.get_machine_directory("n1") / "n1-etcd/member"
    other_directory = shutil.copytree(member_directory, deployment.directory / "other-member")
    assert deployment.start_cluster(120)
    (job_id,) = client.compute_results([build_job(1)])
    wait_for_stored_catalog_version(deployment, "n1", ("n2", "n3"))
    for index in (4, 5):
        deployment.set_machine(f"n{index}", index, ["worker"])
    deployment.write_file()

    exchange_etcd_data()
    assert wait_until(lambda: (client.fetch_document("catalog", "status") or {}).get("is_behind"), 60)
    assert client.run_command("catalog", "accept").returncode == 0
    assert wait_until(lambda: (client.fetch_document("catalog", "status") or {}).get("unknown_jobs"), 60)
    if not IS_CONTROL:
        remove_workers()
    exchange_etcd_data()
    wait_until(lambda: (client.fetch_document("catalog", "status") or {}).get("is_behind"), 10)
    assert client.run_command("catalog", "accept").returncode == 0
    if IS_CONTROL:
        remove_workers()
    for name in ("n2", "n3"):
        client.run_command("forget", name)
    copy_count = len(list(deployment.directory.glob(f"data/*/*/files/*{job_id}*")))
    export = client.run_command("export", job_id)
    print("files:", copy_count, "export:", export.returncode, export.stderr.strip())
    if export.returncode != 0:
        sys.exit("FAULT: drained workers had the last copies of a kept operator")
