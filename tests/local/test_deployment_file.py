"""Deployment files and credentials that cannot work are refused before anything is written."""

import json

import pytest

MACHINE = {"name": "n1", "host": "127.0.0.1", "roles": ["etcd", "coordinator", "worker"]}


def write_deployment(directory, *machines):
    path = directory / "deployment.json"
    path.write_text(json.dumps({"machines": machines}))
    return path


@pytest.mark.parametrize(
    ("machines", "message"),
    [
        ([MACHINE | {"host": "n1:7700"}], "without a port"),
        ([MACHINE | {"host": "::1", "listen": "0.0.0.0"}], "IP versions"),
        ([MACHINE | {"listen": "::1"}], "IP versions"),
        ([MACHINE | {"host": "::1", "listen": "::ffff:127.0.0.1"}], "IP versions"),
        ([MACHINE | {"ports": {"api": 7701}}], "two daemons"),
        ([MACHINE, {"name": "n2", "host": "127.0.0.1"}], "two daemons"),
        ([MACHINE, {"host": "::1"}], '"name"'),
    ],
)
def test_unusable_address_is_refused(run_command, tmp_path, machines, message):
    assert message in run_command("credentials", write_deployment(tmp_path, *machines), exit_code=2).stderr
    assert not (tmp_path / "credentials").exists()


@pytest.mark.parametrize("listen_host", ["::", "::0", "0:0:0:0:0:0:0:0", "::ffff:127.0.0.1"])
def test_ipv6_address_that_serves_an_ipv4_host_is_accepted(run_command, tmp_path, listen_host):
    run_command("credentials", write_deployment(tmp_path, MACHINE | {"listen": listen_host}))


def test_changed_host_needs_a_new_certificate(run_command, tmp_path):
    run_command("credentials", write_deployment(tmp_path, MACHINE))
    path = write_deployment(tmp_path, MACHINE | {"host": "127.0.0.2"})
    assert "machine.pem" in run_command("credentials", path, exit_code=2).stderr


def test_lost_token_is_not_replaced_on_the_machines(run_command, tmp_path):
    path = write_deployment(tmp_path, MACHINE)
    run_command("credentials", path)
    token_path = tmp_path / "credentials/machines/n1/administrator.token"
    token = token_path.read_text()
    (tmp_path / "credentials/administrator.token").unlink()
    run_command("credentials", path, exit_code=2)
    assert token_path.read_text() == token


def test_ambiguous_machine_is_not_selected(run_command, tmp_path):
    path = write_deployment(tmp_path, MACHINE, {"name": "n2", "host": "127.0.0.2"})
    assert "both" in run_command("machine", "stop", path, exit_code=2).stderr


@pytest.mark.parametrize(
    ("fields", "message"),
    [({"listen": "203.0.113.77"}, "not an address of this host"), ({"worker_options": ["--numa-node=999"]}, "got 999")],
)
def test_start_refuses_what_this_host_lacks(run_command, tmp_path, fields, message):
    """The supervisor would fail without credentials, so nothing starts in any case."""
    path = write_deployment(tmp_path, MACHINE | {"data_directory": "data"} | fields)
    assert message in run_command("machine", "start", path, "--name", "n1", "--background", exit_code=2).stderr
