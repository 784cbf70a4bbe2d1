# Bug 1221: open, slow
"""`cluster up` creates a cluster at the path of one whose directory was deleted while it ran."""

import tempfile
from pathlib import Path

from deployment_helpers import SETUP_TIMEOUT_SECONDS, Client, build_job, wait_until
from process_helpers import is_process_alive
from replaced_directory_helpers import delete_directory, list_pids, run_cluster_command

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
    directory = Path(root) / "local"
    client = Client(directory / "cluster.json")
    run_cluster_command("up", directory)
    client.compute_results([build_job(0)])
    previous_pids = list_pids(directory, "etcd", "coordinator", "worker")
    delete_directory(directory, killed_roles=())
    assert wait_until(lambda: any(directory.glob("worker-*/files")), SETUP_TIMEOUT_SECONDS)
    run_cluster_command("up", directory)
    assert not any(map(is_process_alive, previous_pids)), "daemons of the deleted cluster still run"
    client.compute_results([build_job(1)])
    run_cluster_command("down", directory)
