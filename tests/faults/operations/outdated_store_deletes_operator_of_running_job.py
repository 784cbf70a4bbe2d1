# Bug 508: open, slow
"""The remainder of bug 508: an attempt runs while etcd's data is copied, and its operator is confirmed afterwards.

The copy has the attempt's number, so its leader takes the operator's files for orphans.
"""

import time

from deployment_helpers import build_job, wait_until
from host_helpers import HostDeployment


def reboot_etcd_machine():
    deployment.power_off_host(etcd_name)
    deployment.boot_host(etcd_name, mounts_disk=False)
    assert deployment.start_machine(etcd_name).returncode == 0


def list_term_files():
    return {path.name for path in deployment.directory.glob("disk-*/*/*/files/*.terms")}


with HostDeployment(3, etcd_count=1) as deployment:
    client = deployment.client
    etcd_name, *worker_names = deployment.machines
    for name, machine in deployment.machines.items():
        machine["roles"] = ["etcd"] if name == etcd_name else ["coordinator", "worker"]
    deployment.write_file()
    reboot_etcd_machine()
    for name in worker_names:
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(client.is_serving, 90)
    job_id = client.submit_job(build_job(steps=1000, cutoff=4e-6, resources={"workers": 1}))
    assert wait_until(lambda: client.fetch_document("status", job_id)["layer"] > 0, 60)
    assert deployment.stop_machine(etcd_name).returncode == 0
    deployment.run_host_shell(etcd_name, f"cd {deployment.directory} && cp -a data/{etcd_name} disk-{etcd_name}/")
    deployment.mount_disk(etcd_name)
    assert deployment.start_machine(etcd_name).returncode == 0
    assert client.fetch_document("result", job_id, "--wait", "--quiet")
    time.sleep(3)  # Earlier saved layers are deleted meanwhile.
    expected_names = list_term_files()
    assert expected_names
    reboot_etcd_machine()
    assert not wait_until(lambda: expected_names - list_term_files(), 35), "files of the kept operator were deleted"
