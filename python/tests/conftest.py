import json
import os
import subprocess
from pathlib import Path

import matplotlib
import pytest

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_PATH = Path(os.environ.get("PAULIMESH_BINARY", REPOSITORY_DIRECTORY / "build/bin/paulimesh")).resolve()

os.environ["PAULIMESH_BINARY"] = str(BINARY_PATH)
os.environ["PYTHONPATH"] = str(REPOSITORY_DIRECTORY / "python")
os.environ["MPLBACKEND"] = "agg"
matplotlib.use("agg")


@pytest.fixture(scope="session")
def cluster_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    options = ["--workers", "2", "--threads", "1", "--memory", "1G"]
    try:
        subprocess.run([BINARY_PATH, "cluster", "up", "--directory", directory, *options], check=True)
        yield directory / "cluster.json"
    finally:
        subprocess.run([BINARY_PATH, "cluster", "down", "--directory", directory], check=True)


@pytest.fixture(params=["local", "cluster"])
def cluster(request):
    """The `cluster` argument for each way to run a job."""
    return request.getfixturevalue("cluster_path") if request.param == "cluster" else None


@pytest.fixture
def write_cluster_file(cluster_path):
    """Return a function that writes a copy of the cluster file with other fields."""

    def write_file(name, **fields):
        path = cluster_path.with_name(name)
        path.write_text(json.dumps(json.loads(cluster_path.read_text()) | fields))
        return path

    return write_file
