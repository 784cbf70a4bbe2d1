# Bug 136: fixed
"""`export` hangs for an hour, whatever --timeout says, if its coordinator is paused or cut off during the transfer.

The other two coordinators and all workers are up, and the command prints nothing. The proxy only times the
pause: it sends SIGSTOP to the follower after 1 MiB of the response. The command must exit with 0 and write the
complete operator within WAIT_SECONDS, or exit with 1 and write no file at most MAX_FAILURE_SECONDS after the pause.
With --control the follower is killed instead.
"""

import json
import signal
import time

from client_helpers import (
    IS_CONTROL,
    LocalCluster,
    TcpProxy,
    build_ising_job,
    is_process_alive,
    read_process_state,
    report_verdict,
    wait_until,
)

TIMEOUT_SECONDS = 5
MAX_FAILURE_SECONDS = TIMEOUT_SECONDS + 25  # The client's 15 s for detecting a silent transfer, and a margin of 10 s.
WAIT_SECONDS = 75


def read_sorted_terms(path):
    """Return the sorted terms of an exported operator, or None if the file is absent or is not a complete document."""
    try:
        return sorted(json.loads(path.read_text())["terms"])
    except (OSError, ValueError, KeyError):
        return None


with LocalCluster() as cluster:
    job = build_ising_job(14, (4, 4), 1e-6, checkpoint={"keep_operator": True})
    job_id = cluster.run_json_command("submit", cluster.write_job("job.json", job), "--wait", "--quiet")["id"]
    leader_index = cluster.find_leader_index()
    follower_index, urls = (leader_index + 1) % 3, cluster.config["coordinators"]
    follower_name, signal_times, response_byte_counts = f"coordinator-{follower_index}", [], []
    assert cluster.run_command("export", job_id, "--output", "expected.json").returncode == 0

    def stop_follower(is_request, chunk_index, byte_count):
        if is_request:
            return
        response_byte_counts.append(byte_count)
        if byte_count > 1 << 20 and not signal_times:
            cluster.send_signal(follower_name, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
            signal_times.append(time.monotonic())

    config_path = cluster.write_config(
        "proxy.json", [TcpProxy(urls[follower_index], stop_follower).url, urls[leader_index]]
    )
    completed = cluster.run_command(
        "export",
        job_id,
        "--output",
        "operator.json",
        "--timeout",
        TIMEOUT_SECONDS,
        config_path=config_path,
        timeout_seconds=WAIT_SECONDS,
    )
    assert signal_times, (
        f"the follower has sent under 1 MiB; export exits with {completed.returncode} {completed.stderr!r}"
    )
    seconds, follower_pid = time.monotonic() - signal_times[0], cluster.pids[follower_name]
    assert wait_until(
        lambda: not is_process_alive(follower_pid) if IS_CONTROL else read_process_state(follower_pid) == "T", 5
    ), f"{follower_name} has the process state {read_process_state(follower_pid)} after the signal"
    output_path, expected_path = cluster.root / "operator.json", cluster.root / "expected.json"
    assert max(response_byte_counts) < expected_path.stat().st_size, (
        "the follower has sent the whole operator before the signal"
    )
    has_output = output_path.exists()
    is_complete = has_output and read_sorted_terms(output_path) == sorted(
        json.loads(expected_path.read_text())["terms"]
    )

is_correct = (
    is_complete
    if completed.returncode == 0
    else completed.returncode == 1 and seconds <= MAX_FAILURE_SECONDS and not has_output
)
report_verdict(
    not is_correct,
    f"export --timeout {TIMEOUT_SECONDS}, {seconds:.0f} s after the signal: exit code {completed.returncode}, the "
    f"output file is "
    f"{'complete' if is_complete else 'incomplete' if has_output else 'absent'}, standard error {completed.stderr!r}",
)
