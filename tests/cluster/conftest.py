import os
import shutil
import subprocess

import pytest
from local_cluster import LocalCluster
from small_disk import mount_small_disk


def remove_etcd_logs(directory):
    """Remove the write-ahead logs below `directory`. Each etcd member, and each copy of one, has 128 MB of them."""
    for path, _, _ in os.walk(directory):
        if path.endswith("/wal"):
            shutil.rmtree(path, ignore_errors=True)


def release_preallocated_space(cluster):
    """Punch holes into the write-ahead logs of a new `cluster`, whose records end far below 8 MiB."""
    for path in cluster.directory.glob("etcd-*/member/wal/*"):
        # A file system without this operation keeps the space.
        subprocess.run(["fallocate", "--punch-hole", "--offset=8MiB", "--length=64MiB", path], check=False)


def stop_and_inspect(cluster):
    cluster.stop_processes()
    remove_etcd_logs(cluster.directory)
    assert cluster.find_crash_reports() == []
    # Ports stay reserved while the directory exists, and pytest keeps those of failed tests. Once no others are
    # left, clusters get ephemeral ports, which an outgoing connection can take while a daemon restarts.
    cluster.directory.rename(cluster.directory.with_name(f"{cluster.directory.name}-stopped"))


@pytest.fixture(autouse=True)
def shrink_tmp_path(tmp_path):
    """pytest keeps the `tmp_path` of a failed test, and a series of failures must not fill the disk."""
    yield
    remove_etcd_logs(tmp_path)


@pytest.fixture
def start_cluster(tmp_path):
    """A function that starts a cluster, which is stopped after the test."""
    clusters = []

    def start(worker_count, *arguments):
        clusters.append(LocalCluster(tmp_path / f"cluster-{len(clusters)}", worker_count, *arguments))
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.stop_processes()
    for cluster in clusters:
        stop_and_inspect(cluster)


@pytest.fixture
def small_disk(tmp_path):
    """A file system that can be filled. Request it before a cluster fixture, so that it outlives the cluster."""
    with mount_small_disk(tmp_path / "small-disk") as disk:
        yield disk


@pytest.fixture(scope="session")
def shared_cluster(tmp_path_factory):
    """A cluster of five workers for tests that inject no fault."""
    cluster = LocalCluster(tmp_path_factory.mktemp("shared-cluster"), 5)
    release_preallocated_space(cluster)
    yield cluster
    stop_and_inspect(cluster)
