# Bug 464: fixed
"""The data disk of two workers is unmounted, and they exit. The operator runs `machine stop` and `machine start`.

`machine stop` exits with 0 and leaves the supervisor, which waits for the mount. `machine start` adds a second one,
whose worker confirms a result below the mount point. With --control the operator runs neither command.
"""

import time

from deployment_helpers import IS_CONTROL, wait_until
from host_helpers import HostDeployment
from storage_cluster import build_long_result_job

with HostDeployment(3, etcd_count=1) as deployment:
    client, worker_names, faults = deployment.client, ("n2", "n3"), []
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    assert deployment.start_cluster(120)
    for name in worker_names:
        assert wait_until(lambda name=name: "worker" in deployment.list_pids(name), 60)
        worker_pid = deployment.list_pids(name)["worker"]
        deployment.run_host_shell(name, f"umount -l {deployment.directory}/data && sleep 2 && kill -9 {worker_pid}")
    time.sleep(2)
    for name in [] if IS_CONTROL else worker_names:
        if deployment.stop_machine(name).returncode == 0 and deployment.list_host_processes(name, "machine start"):
            faults.append(f"machine stop on {name} exited with 0 beside a running supervisor")
        if deployment.start_machine(name).returncode == 0:
            faults.append(f"machine start on {name} exited with 0 without the mount")
    job_id = client.submit_job(build_long_result_job(1))

    def has_succeeded():
        return client.fetch_document("status", job_id, retry_seconds=100)["state"] == "succeeded"

    print("succeeded without the mount:", wait_until(has_succeeded, 15))
    for name in worker_names:
        deployment.power_off_host(name)
        deployment.boot_host(name)
        assert deployment.start_machine(name).returncode == 0
    assert wait_until(has_succeeded, 120)
    if (result := client.run_command("result", job_id, retry_seconds=60)).returncode != 0:
        faults.append(result.stderr)
    assert not faults, faults
