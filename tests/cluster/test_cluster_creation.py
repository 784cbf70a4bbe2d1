"""Empty directories form a cluster only on request, and only once."""

import shutil

import pytest
from local_cluster import run_binary, wait_until
from test_deployment import Deployment

REFUSAL_TEXT = "empty directories form no cluster"


@pytest.fixture
def deployment(tmp_path):
    deployment = Deployment(tmp_path)
    deployment.configure_machines("abc", worker_names="w")
    deployment.is_initialized = True
    yield deployment
    deployment.stop_machines(list(deployment.started_names))


def assert_no_cluster_forms(deployment):
    deployment.start_machines("abc")
    log_paths = [deployment.directory / "data" / name / "logs/supervisor.log" for name in "abc"]
    wait_until(lambda: all(REFUSAL_TEXT in path.read_text() for path in log_paths), "each supervisor names the cause")
    assert not list(deployment.directory.glob("data/*/*-etcd/member"))


def run_refused_init(deployment, name):
    return run_binary("machine", "init", deployment.path, "--name", name, exit_code=2).stderr


def test_one_request_creates_one_cluster(deployment):
    assert_no_cluster_forms(deployment)
    assert "no etcd role" in run_refused_init(deployment, "w")
    deployment.initialize_cluster("b")
    deployment.wait_until_ready("abc")
    assert "b has b/b-etcd" in run_refused_init(deployment, "b")
    deployment.destroy_machines("c")
    other_path = deployment.path.with_name("other.json")
    other_path.write_text(deployment.path.read_text().replace('"data"', '"empty"'))
    assert "a has a/a-etcd" in run_binary("machine", "init", other_path, "--name", "c", exit_code=2).stderr
    assert not (deployment.directory / "empty").exists()
    assert not list(deployment.directory.glob("data/*/*-etcd/creation-token"))
    deployment.stop_machines("ab")
    for name in "ab":
        shutil.rmtree(deployment.directory / "data" / name / f"{name}-etcd/member")
    assert_no_cluster_forms(deployment)


def test_local_cluster_is_created_after_a_failed_start_but_not_after_the_loss_of_its_data(tmp_path):
    command = ("cluster", "up", "--directory", tmp_path, "--workers", 1, "--memory", "400MiB")
    try:
        run_binary(*command, "--etcd-program", "/bin/false", exit_code=1)
        (tmp_path / "etcd-0/creation-token").write_text("1 an-earlier-boot 0\n")
        run_binary(*command, "--etcd-program", "etcd")
        run_binary("cluster", "down", "--directory", tmp_path)
        for index in range(3):
            shutil.rmtree(tmp_path / f"etcd-{index}")
        wait_until(
            lambda: REFUSAL_TEXT in run_binary(*command, "--timeout", 1, exit_code=1).stderr, "the cause is named"
        )
    finally:
        run_binary("cluster", "down", "--directory", tmp_path)
