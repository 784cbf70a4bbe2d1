# Bug 33: fixed
"""A follower that wakes from a pause forwards a `delete` that the client has long since retried elsewhere.

Job ids repeat when a request id is reused, so the stale request deletes a job that was submitted afterwards, with its
confirmed result. The proxy only times the pause: it sends SIGSTOP to the follower after its TLS
handshake message, and changes no data.

A trial is repeated, up to MAX_TRIAL_COUNT in all, if the paused follower did not hold the request, or if on waking it
gave no response or status 503, so that the leader may not have received it. At least one trial must hold the request.
With --control the follower is paused before the command connects.
"""

import re
import signal
import time

from client_helpers import (
    IS_CONTROL,
    LocalCluster,
    TcpProxy,
    build_ising_job,
    pause_process,
    read_process_state,
    report_verdict,
)

MAX_TRIAL_COUNT = 5
MIN_REQUEST_BYTES = 200  # After the ClientHello. The client's remaining handshake messages alone are shorter.


def list_deletion_statuses(cluster, index):
    """Return the HTTP statuses with which the coordinator `index` has answered DELETE requests."""
    metrics = cluster.send_request(index, "GET", "/metrics")[1].decode()
    lines = [line for line in metrics.splitlines() if line.startswith("paulimesh_requests_total") and "DELETE" in line]
    return [int(status) for line in lines for status in re.findall(r'status="(\d+)"', line)]


def run_trial(cluster):
    """Return (has_fault, was_held, the follower's statuses for DELETE, evidence)."""
    leader_index = cluster.find_leader_index()
    follower_index = (leader_index + 1) % 3
    follower_name, urls = f"coordinator-{follower_index}", cluster.config["coordinators"]
    follower_pid, request_byte_counts, pause_times = cluster.pids[follower_name], [], []

    def pause_follower(is_request, chunk_index, byte_count):
        if is_request:
            request_byte_counts.append(byte_count)
        elif not pause_times:
            time.sleep(0.2)
            pause_process(follower_pid)
            pause_times.append(time.monotonic())

    proxy_config = cluster.write_config(
        "proxy.json", [TcpProxy(urls[follower_index], pause_follower).url, urls[leader_index]]
    )
    leader_config = cluster.write_config("leader.json", [urls[leader_index]])
    path = cluster.write_job("job.json", build_ising_job(3))
    old_id = cluster.run_json_command("submit", path, "--request-id", "nightly", "--wait", "--quiet")["id"]
    if IS_CONTROL:
        pause_process(follower_pid)
        pause_times.append(time.monotonic())
    assert cluster.run_command("delete", old_id, config_path=proxy_config).returncode == 0

    cluster.write_job("job.json", build_ising_job(6))
    result = cluster.run_json_command(
        "submit", path, "--request-id", "nightly", "--wait", "--quiet", config_path=leader_config
    )
    assert result["state"] == "succeeded"
    time.sleep(10)
    # The follower was stopped before the client received its handshake message, so it has read none of these bytes.
    held_byte_count = max(request_byte_counts) - request_byte_counts[0] if request_byte_counts else 0
    was_held = bool(pause_times) and read_process_state(follower_pid) == "T" and held_byte_count >= MIN_REQUEST_BYTES
    cluster.send_signal(follower_name, signal.SIGCONT)
    time.sleep(3)
    statuses = list_deletion_statuses(cluster, follower_index)
    completed = cluster.run_command("result", result["id"], config_path=leader_config)
    return (
        completed.returncode != 0,
        was_held,
        statuses,
        f"the follower held {held_byte_count} bytes and answered {statuses}; one `delete` command, "
        f"{cluster.count_log_events('job_deleted')} job_deleted events; `result` of the job that was submitted "
        f"after that "
        f"command had returned exits with {completed.returncode} {completed.stderr.strip()!r}",
    )


held_trial_count = 0
for trial_index in range(MAX_TRIAL_COUNT):
    with LocalCluster() as cluster:
        has_fault, was_held, statuses, evidence = run_trial(cluster)
    print(f"trial {trial_index + 1}: {evidence}")
    held_trial_count += was_held
    if has_fault or IS_CONTROL or (was_held and statuses and 503 not in statuses):
        break

assert has_fault or IS_CONTROL or held_trial_count > 0, (
    f"the paused follower held the request in none of {MAX_TRIAL_COUNT} trials"
)
report_verdict(has_fault, evidence)
