# Bug 386: fixed
"""After a mount on the data directory of a running machine, `machine stop` exits with 0 and stops nothing.

The supervisor must also be able to restart its worker, whose configuration file the mount hides.
"""

from deployment_helpers import Deployment, wait_until
from storage_cluster import enter_mount_namespace, is_process_alive, run_shell


def get_incarnation():
    workers = deployment.client.fetch_document("workers", retry_seconds=100)["workers"]
    return next(worker["incarnation"] for worker in workers if worker["name"] == "n2")


enter_mount_namespace()
with Deployment(2, etcd_count=1) as deployment:
    assert deployment.start_cluster(120)
    assert wait_until(lambda: "worker" in deployment.list_pids("n2"), 120)
    pids, incarnation = deployment.list_pids("n2"), get_incarnation()
    directory = deployment.get_machine_directory("n2")
    run_shell(f"mount -t tmpfs none {directory}")
    if wait_until((directory / "processes.json").exists, 60):
        deployment.kill_process(pids["worker"])
        assert wait_until(lambda: get_incarnation() != incarnation, 120), "the worker does not restart"
        pids = deployment.list_pids("n2")
    assert deployment.stop_machine("n2").returncode == 0
    assert [role for role, pid in pids.items() if is_process_alive(pid)] == []
