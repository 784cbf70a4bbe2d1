import shutil

import pytest
from local_cluster import LocalCluster
from small_disk import mount_small_disk


def stop_and_inspect(cluster):
    cluster.stop_processes()
    for name in cluster.list_names("etcd"):  # Each member preallocates 128 MB.
        shutil.rmtree(cluster.directory / name, ignore_errors=True)
        shutil.rmtree(cluster.directory / "backups" / name, ignore_errors=True)
    assert cluster.find_crash_reports() == []
    # Ports stay reserved while the directory exists, and pytest keeps those of three sessions. Once no others are
    # left, clusters get ephemeral ports, which an outgoing connection can take while a daemon restarts.
    cluster.directory.rename(cluster.directory.with_name(f"{cluster.directory.name}-stopped"))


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
    yield cluster
    stop_and_inspect(cluster)
