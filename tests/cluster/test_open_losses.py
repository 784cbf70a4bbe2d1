"""Expected failures of open bugs that hide or drop stored data."""

import os
import shutil
import signal

import pytest
from local_cluster import is_alive, wait_until
from test_backup import KEPT_JOB, run_job


@pytest.mark.xfail(strict=True, reason="bug 1022: a worker cannot tell a deletion from a move")
def test_files_of_a_deleted_running_cluster_do_not_return(start_cluster):
    cluster = start_cluster(2)
    run_job(cluster, KEPT_JOB)
    cluster.kill_processes("worker-1")  # It would supply the copies again.
    shutil.rmtree(cluster.directory / "worker-0", ignore_errors=True)
    pid = cluster.get_processes()["worker-0"]["pid"]
    os.kill(pid, signal.SIGINT)
    wait_until(lambda: not is_alive(pid), "the worker has exited")
    assert list(cluster.directory.glob("worker-0/files/*.terms")) == []
