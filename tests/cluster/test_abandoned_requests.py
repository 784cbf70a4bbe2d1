"""A command that its client has abandoned is never applied, whichever coordinator holds it."""

import http.client
import json
import re
import time

import pytest
from api_session import ApiSession
from cluster_jobs import make_chain_job
from local_cluster import wait_until


def open_connection(session, index):
    connection = http.client.HTTPSConnection(*session.addresses[index], timeout=60, context=session.tls_context)
    connection.connect()
    return connection


def send_request(session, connection, method, target, body=None, headers=None):
    payload = None if body is None else json.dumps(body)
    connection.request(method, target, payload, {"Authorization": f"Bearer {session.token}"} | (headers or {}))


def count_commands(session, index):
    """Return the number of POST and DELETE requests of users that the coordinator `index` has answered."""
    connection = open_connection(session, index)
    send_request(session, connection, "GET", "/metrics")
    text = connection.getresponse().read().decode()
    connection.close()
    return sum(map(int, re.findall(r'requests_total\{route="(?:POST|DELETE) /v1.*\} (\d+)', text)))


def get_leader_index(cluster):
    return cluster.list_names("coordinator").index(cluster.get_leader())


@pytest.mark.parametrize("index_offset", [0, 1], ids=["leader", "follower"])
def test_paused_coordinator_applies_no_abandoned_command(start_cluster, index_offset):
    cluster = start_cluster(2)
    session = ApiSession(cluster.config_path)
    job = make_chain_job(repeat=2, checkpoint={"keep_operator": True})
    ended_id = cluster.submit_job(job)
    cluster.wait_for_result(ended_id)
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    active_id, cancelled_id = cluster.submit_job(job), cluster.submit_job(job)
    cluster.run_command("cancel", cancelled_id)
    commands = [
        ("POST", "/v1/jobs?request_id=abandoned", job),
        ("DELETE", f"/v1/jobs/{ended_id}", None),
        ("POST", f"/v1/jobs/{ended_id}/extend", {"repeat": 3}),
        ("POST", f"/v1/jobs/{active_id}/cancel", None),
        ("POST", f"/v1/jobs/{active_id}/priority", {"priority": 5}),
        ("POST", f"/v1/jobs/{cancelled_id}/resume", None),
        ("POST", "/v1/workers/worker-0/undrain", None),
        ("POST", "/v1/tokens", {"user": "alice"}),
    ]

    def read_state():
        jobs = {job["id"]: (job["state"], job["priority"]) for job in cluster.fetch_document("/v1/jobs")["jobs"]}
        return jobs, cluster.get_workers()["worker-0"]["state"] == "up", cluster.fetch_document("/v1/tokens")

    expected_state = read_state()
    index = (get_leader_index(cluster) + index_offset) % len(session.addresses)
    name = cluster.list_names("coordinator")[index]
    expected_count = count_commands(session, index) + len(commands)
    connections = [open_connection(session, index) for _ in commands]
    for connection in connections:
        send_request(session, connection, "GET", "/v1/health")
        connection.getresponse().read()
    with cluster.pause_processes(name):
        for connection, command in zip(connections, commands, strict=True):
            send_request(session, connection, *command)
            connection.close()
    wait_until(lambda: count_commands(session, index) == expected_count, "the commands are answered")
    assert read_state() == expected_state


def test_leader_rejects_a_delayed_forward_and_serves_an_idle_connection(start_cluster):
    cluster = start_cluster(2)
    session = ApiSession(cluster.config_path)
    job_id = cluster.submit_job(make_chain_job(repeat=2))
    cluster.wait_for_result(job_id)
    connection = open_connection(session, get_leader_index(cluster))

    def fetch_response(*arguments, **options):
        send_request(session, connection, *arguments, **options)
        response = connection.getresponse()
        return response, json.loads(response.read())

    leader_time = fetch_response("GET", "/v1/whoami")[0].headers["paulimesh-leader-time"]
    time.sleep(3.1)
    assert fetch_response("POST", f"/v1/jobs/{job_id}/priority", {"priority": 5})[1]["priority"] == 5
    for value in (leader_time, "another-process-0"):
        response, _ = fetch_response("DELETE", f"/v1/jobs/{job_id}", headers={"paulimesh-leader-time": value})
        assert response.status == 503
    assert cluster.get_status(job_id)["state"] == "succeeded"
