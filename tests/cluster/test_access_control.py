"""Tokens, TLS, and invalid requests and frames."""

import ipaddress
import json
import os
import random
import socket
import ssl
import struct
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from api_session import ApiSession
from cluster_jobs import compute_reference, distribute_job, make_chain_job
from local_cluster import ClusterClient, is_alive, run_binary

FRAME_HEADER = struct.Struct("<HBBI48x")
FRAME_MAGIC = 0x4D50


def issue_credentials(cluster, user, directory):
    return ClusterClient(Path(cluster.run_command("token", "issue", user, "--output", directory / user).stdout.strip()))


def get_worker_address(cluster):
    host, port = cluster.get_workers()["worker-0"]["address"].split(":")
    return host, int(port)


def exchange_bytes(address, tls_context, request):
    """Send `request` and return the first bytes of the reply, which are empty if the server closes the connection."""
    try:
        with socket.create_connection(address, timeout=60) as plain:
            connection = tls_context.wrap_socket(plain, server_hostname=address[0]) if tls_context else plain
            with connection:
                connection.sendall(request)
                return connection.recv(4096)
    except (ssl.SSLError, ConnectionError):
        return b""


def assert_cluster_works(cluster):
    assert all(is_alive(entry["pid"]) for entry in cluster.get_processes().values())
    job = distribute_job(make_chain_job(repeat=3), 5)
    assert cluster.wait_for_result(cluster.submit_job(job))["points"] == compute_reference(job)["points"]


def test_users_reach_only_their_own_jobs(shared_cluster, tmp_path):
    owner, other = (issue_credentials(shared_cluster, user, tmp_path) for user in ("owner", "other"))
    assert set(owner.config["tls"]) == {"ca_file"}
    job_id = owner.submit_job(make_chain_job(repeat=2))
    assert owner.wait_for_result(job_id) == shared_cluster.wait_for_result(job_id)
    for command in ("status", "result", "cancel", "resume", "delete", "export"):
        assert '"not_found"' in other.run_command(command, job_id, "--json", exit_code=1).stderr
    assert other.run_json_command("jobs")["jobs"] == []
    for arguments in (
        ["token", "issue", "third"],
        ["token", "list"],
        ["drain", "worker-0"],
        ["submit", "-", "--user", "owner"],
    ):
        process = other.run_command(*arguments, "--json", input_text=json.dumps(make_chain_job()), exit_code=1)
        assert '"forbidden"' in process.stderr


def test_revoked_token_is_rejected_by_every_coordinator(shared_cluster, tmp_path):
    user = issue_credentials(shared_cluster, "revoked", tmp_path)
    assert user.fetch_document("/v1/whoami") == {"user": "revoked", "is_administrator": False}
    listing = shared_cluster.run_command("token", "list").stdout
    assert user.config["token"] not in listing
    (token_id,) = (token["id"] for token in json.loads(listing)["tokens"] if token["user"] == "revoked")
    shared_cluster.run_command("token", "revoke", token_id)
    for token in (user.config["token"], "", "invalid"):
        api = ApiSession(shared_cluster.config_path, token)
        assert [api.send_to_coordinator(index, "GET", "/v1/jobs").status for index in range(3)] == [401] * 3


def test_secrets_are_private_and_sockets_are_loopback(shared_cluster):
    for path in (shared_cluster.config_path, *shared_cluster.directory.glob("credentials/**/*.*")):
        assert path.stat().st_mode & 0o777 == 0o600, path
    rows = [line.split() for name in ("tcp", "tcp6") for line in Path("/proc/net", name).read_text().splitlines()[1:]]
    listening_hosts = {f"socket:[{row[9]}]": row[1].split(":")[0] for row in rows if row[3] == "0A"}
    for entry in shared_cluster.get_processes().values():
        targets = {os.path.basename(os.path.realpath(path)) for path in Path(f"/proc/{entry['pid']}/fd").iterdir()}
        hosts = [listening_hosts[target] for target in targets & listening_hosts.keys()]
        assert hosts, entry
        assert all(ipaddress.ip_address(bytes.fromhex(host)[::-1]).is_loopback for host in hosts), entry


def test_daemon_ports_require_cluster_certificate(shared_cluster):
    etcd_url = urlsplit(shared_cluster.config["etcd_endpoints"][0])
    requests = {
        (etcd_url.hostname, etcd_url.port): (b"GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n", b"HTTP/1.1 200"),
        get_worker_address(shared_cluster): (bytes(FRAME_HEADER.size), struct.pack("<H", FRAME_MAGIC)),
    }
    for address, (request, reply_prefix) in requests.items():
        assert exchange_bytes(address, shared_cluster.make_daemon_tls_context(), request).startswith(reply_prefix)
        assert exchange_bytes(address, shared_cluster.api.tls_context, request) == b""
        assert not exchange_bytes(address, None, request).startswith(reply_prefix)


def test_client_rejects_certificate_of_another_cluster(shared_cluster, tmp_path):
    deployment = {"machines": [{"host": "127.0.0.1", "roles": ["etcd", "coordinator"]}]}
    (tmp_path / "deployment.json").write_text(json.dumps(deployment))
    config_path = Path(run_binary("credentials", tmp_path / "deployment.json").stdout.strip())
    config_path.write_text(json.dumps({**shared_cluster.config, "tls": {"ca_file": "ca.pem"}}))
    assert "certificate" in run_binary("jobs", "--cluster", config_path, "--timeout", 0, exit_code=1).stderr


@pytest.mark.parametrize(
    ("method", "target", "body", "expected_status"),
    [
        ("POST", "/v1/jobs", b"", 400),
        ("POST", "/v1/jobs", b'{"qubits": ', 400),
        ("POST", "/v1/jobs", b"\xff\xfe\x00", 400),
        pytest.param("POST", "/v1/jobs", b"[" * 100_000, 400, id="nested-job"),
        ("POST", "/v1/jobs?priority=high", make_chain_job(), 400),
        ("POST", "/v1/tokens", b'{"user": 5}', 400),
        pytest.param("POST", "/v1/tokens", b"[" * 30_000 + b"]" * 30_000, 400, id="nested-token"),
        ("GET", "/v1/jobs?limit=-1", None, 400),
        ("GET", "/v1/jobs?state=%ff", None, 400),
        ("GET", "/?unknown=1", None, 400),
        ("GET", "/metrics?unknown=1", None, 400),
        ("GET", "/v1/health?unknown=1", None, 400),
        ("GET", "/v1/openapi.yaml?unknown=1", None, 400),
        ("GET", "/v1/jobs/%00%ff", None, 404),
        ("GET", "/v1/unknown", None, 404),
    ],
)
def test_invalid_request_gets_error(shared_cluster, method, target, body, expected_status):
    for index in range(3):
        response = shared_cluster.api.send_to_coordinator(index, method, target, body)
        assert response.status == expected_status
        assert response.body["error"]["message"]


def test_malformed_and_oversized_http_is_rejected(shared_cluster):
    authorization = f"Host: test\r\nAuthorization: Bearer {shared_cluster.config['token']}\r\n"
    requests = {
        "not HTTP\r\n\r\n": b"400",
        f"POST /v1/jobs HTTP/1.1\r\n{authorization}Content-Length: {2**40}\r\n\r\n": b"413",
        f"POST /v1/tokens HTTP/1.1\r\n{authorization}Content-Length: {2**20}\r\n\r\n": b"413",
        f"POST /v1/jobs HTTP/1.1\r\n{authorization}Transfer-Encoding: chunked\r\n\r\nxyz\r\n": b"400",
        f"GET /v1/jobs HTTP/1.1\r\n{authorization}Padding: {'x' * 40_000}\r\n\r\n": b"4",
    }
    for address in shared_cluster.api.addresses:
        for request, status_prefix in requests.items():
            reply = exchange_bytes(address, shared_cluster.api.tls_context, request.encode())
            assert reply.startswith(b"HTTP/1.1 " + status_prefix), request[:100]
    assert_cluster_works(shared_cluster)


def test_malformed_and_oversized_frames_are_rejected(shared_cluster):
    generator = random.Random(0)
    frames = [generator.randbytes(FRAME_HEADER.size), FRAME_HEADER.pack(FRAME_MAGIC, 99, 3, 0)]
    for frame_type in range(9):
        frames.append(FRAME_HEADER.pack(FRAME_MAGIC, 1, frame_type, 2**32 - 1))
        frames.append(FRAME_HEADER.pack(FRAME_MAGIC, 1, frame_type, 16) + generator.randbytes(16))
    for frame in frames:
        reply = exchange_bytes(get_worker_address(shared_cluster), shared_cluster.make_daemon_tls_context(), frame)
        assert FRAME_HEADER.unpack_from(reply)[:3] == (FRAME_MAGIC, 1, 0), f"expected an error frame for {frame!r}"
    assert_cluster_works(shared_cluster)


def test_no_token_is_issued_if_the_output_directory_cannot_be_written(shared_cluster, tmp_path):
    (tmp_path / "file").touch()
    shared_cluster.run_command("token", "issue", "unwritten", "--output", tmp_path / "file/user", exit_code=1)
    assert "unwritten" not in [token["user"] for token in shared_cluster.fetch_document("/v1/tokens")["tokens"]]
