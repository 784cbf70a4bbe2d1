# Bug 111: fixed
"""Over a link of 8 Mbit/s, a large checkpoint file is never copied, and its job never ends.

A copy order expires after 10 s plus the file's size over 2 MB/s, even while it makes steady progress. The leader then
cancels it and starts from byte 0 on another worker. A proxy limits what each worker's data port sends to 1 MB/s, as on
a link that has negotiated 10 Mbit/s. One copy would take about 30 s. The job has `keep_operator`, so it cannot end. It
must succeed within the time of three copies plus 15 s.

--control uses 4 MB/s.
"""

import contextlib
import socket
import sys
import threading
import time

from storage_cluster import IS_CONTROL, Cluster, wait_until

BYTES_PER_SECOND = 4e6 if IS_CONTROL else 1e6
BACKEND_HOST = "127.0.0.2"
sent_byte_counts = []


def forward_bytes(source, destination, is_limited):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
            if is_limited:
                sent_byte_counts.append(len(data))
                time.sleep(len(data) / BYTES_PER_SECOND)
    for connection in (source, destination):
        with contextlib.suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


def serve_proxy(listener):
    while True:
        client, _ = listener.accept()
        with contextlib.suppress(OSError):
            backend = socket.create_connection((BACKEND_HOST, listener.getsockname()[1]))
            for arguments in ((client, backend, False), (backend, client, True)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def list_final_file_sizes(cluster):
    """On a loaded machine, periodic saves precede that of the final operator."""
    events = cluster.list_log_events("worker", "checkpoint_written")
    return [event["bytes"] for event in events if "-intermediate" not in event["file"]]


job = {
    "model": {"type": "hubbard", "size": [6, 6], "interaction": 4, "time_step": 0.05, "steps": 16},
    "observable": {"quantity": "density", "site": 14, "spin": "up"},
    "truncation": {"cutoff": 3e-6},
    "resources": {"workers": 1},
    "checkpoint": {"keep_operator": True},
}
with Cluster(worker_count=4, memory="1GiB") as cluster:
    for name in cluster.list_names("worker"):
        incarnation = cluster.get_worker_status(name)["incarnation"]
        cluster.kill_process(name)
        command_line = cluster.command_lines[name]
        command_line[command_line.index("--listen") + 1] = BACKEND_HOST
        port = int(command_line[command_line.index("--address") + 1].rsplit(":", 1)[1])
        threading.Thread(target=serve_proxy, args=(socket.create_server(("127.0.0.1", port)),), daemon=True).start()
        cluster.restart_process(name)
        cluster.wait_for_registration(name, incarnation)
    job_id = cluster.submit_job(job)
    file_sizes = wait_until(lambda: list_final_file_sizes(cluster), 600, 0.2)
    assert file_sizes, f"precondition: no final operator was written: {cluster.get_status(job_id)}"
    file_size = file_sizes[0]
    copy_seconds = file_size / BYTES_PER_SECOND
    timeout_seconds = 3 * copy_seconds + 15
    status = cluster.wait_for_job(job_id, timeout_seconds)
print(
    f"the file has {file_size / 1e6:.1f} MB, so one copy takes {copy_seconds:.0f} s; the proxies have sent "
    f"{sum(sent_byte_counts) / 1e6:.1f} MB"
)
has_fault = status["state"] != "succeeded"
assert has_fault or sum(sent_byte_counts) >= file_size / 2, "precondition: the copy did not pass through the proxies"
print(
    f"{'FAULT' if has_fault else 'OK'}: within {timeout_seconds:.0f} s: state {status['state']}, saved_layer "
    f"{status['saved_layer']}, message {status['message']!r}"
)
sys.exit(has_fault)
