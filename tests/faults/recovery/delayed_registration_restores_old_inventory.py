# Bug 30: fixed
"""A registration that the network delays by some seconds gives the leader an outdated inventory, which is never
corrected.

A worker's first connection to the leader stalls, so it registers on a second one, and then stores a kept operator. It
is paused until it is evicted, and the first registration is delivered before it wakes. The leader now misses its files
and cannot have them copied to it. When the other worker is down, the operator is unavailable, although this worker is
`up` and has intact copies.

--control never delivers the delayed bytes.
"""

import contextlib
import json
import signal
import socket
import sys
import threading
import time

from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster, wait_until


class ControlProxy:
    """Forwards connections to `port`, but withholds the second request of the first connection until `delivery_event`
    is set."""

    def __init__(self, port):
        self.port, self.delivery_event = port, threading.Event()
        self.listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            for index in range(sys.maxsize):
                client, server = self.listener.accept()[0], socket.create_connection(("127.0.0.1", self.port))
                threading.Thread(target=self.forward_bytes, args=(client, server, index == 0), daemon=True).start()
                threading.Thread(target=self.forward_bytes, args=(server, client, False), daemon=True).start()

    def forward_bytes(self, source, target, is_delayed):
        with contextlib.suppress(OSError):
            # The client's bursts are its TLS hello, the heartbeat that learns the leader term, and the registration.
            for _ in range(2 if is_delayed else 0):
                source.recv(1, socket.MSG_PEEK)
                time.sleep(0.2)
                target.sendall(source.recv(1 << 16))
            if is_delayed:
                self.delivery_event.wait()
            while chunk := source.recv(1 << 16):
                target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)


with Cluster(worker_count=2) as cluster:
    worker, other_worker = cluster.list_names("worker")
    leader_url = cluster.config["coordinators"][cluster.list_names("coordinator").index(cluster.find_leader())]
    proxy = ControlProxy(int(leader_url.rsplit(":", 1)[1]))
    config_file, command_line = cluster.directory / "proxied.json", cluster.command_lines[worker]
    config_file.write_text(
        json.dumps({**cluster.config, "coordinators": [f"https://127.0.0.1:{proxy.listener.getsockname()[1]}"]})
    )
    command_line[command_line.index("--config") + 1] = str(config_file)
    incarnation = cluster.get_worker_status(worker)["incarnation"]
    cluster.kill_process(worker)
    cluster.restart_process(worker)
    start_time = time.monotonic()
    assert wait_until(lambda: cluster.get_worker_status(worker)["incarnation"] != incarnation, 20)
    job_id = cluster.submit_job(build_ising_job(4, checkpoint={"keep_operator": True}))
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    time.sleep(0.3)
    cluster.send_signal(worker, signal.SIGSTOP)
    assert wait_until(lambda: cluster.get_worker_status(worker)["state"] == "down", 20)
    if not IS_CONTROL:
        proxy.delivery_event.set()
        print(f"the first registration is delivered after {time.monotonic() - start_time:.1f} s")
    time.sleep(0.3)
    cluster.send_signal(worker, signal.SIGCONT)
    time.sleep(25)
    missing_count = cluster.get_cluster_status()["under_replicated_job_count"]
    cluster.kill_process(other_worker)
    assert wait_until(lambda: cluster.get_worker_status(other_worker)["state"] == "down", 20)
    export_status = cluster.send_with_retries("GET", f"/v1/jobs/{job_id}/operator")[0]
    status = cluster.get_worker_status(worker)
    disk_count = sum(worker in names for names in cluster.list_holders(f"*{job_id}*").values())
has_fault = export_status != 200
print(
    f"{'FAULT' if has_fault else 'OK'}: {worker} is {status['state']} with {disk_count} files on its disk, of "
    f"which the leader knows {status['file_count']}; "
    f"under_replicated_job_count was {missing_count} after 25 s; with {other_worker} down, the export gets status "
    f"{export_status}"
)
sys.exit(has_fault)
