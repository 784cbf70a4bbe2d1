# Bug 199: fixed
"""A request that a follower has forwarded is applied long after its client closed, if that follower pauses.

The leader confirms its client by a TCP acknowledgment, which the kernel of a paused follower still sends. A client
submits a large job that takes 12 s to store on slow disks, gives up,
and gets status 404 for DELETE of its id 4.5 s later, which is beyond the documented 1 s + 3 s. The job is
created after that.
With --control the follower does not pause. Needs strace. Uses the helpers of tests/faults/storage.
"""

import hashlib
import http.client
import json
import random
import signal
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, wait_until

DOCUMENTED_DELAY_SECONDS = 4
SLOW_SYNC_PREFIX = [
    "strace",
    "-D",
    "-f",
    "-qq",
    "--seccomp-bpf",
    "-o",
    "/dev/null",
    "-e",
    "trace=fsync,fdatasync",
    "-e",
    "inject=fsync,fdatasync:delay_exit=3s",
]


def build_job():
    """Return a job whose compressed text exceeds 512 KiB, so that it is uploaded to workers."""
    generator = random.Random(1)
    return {
        "qubits": 1,
        "initial_states": ["0"],
        "circuit": {"gates": [{"pauli": "X0", "angle": generator.random()} for _ in range(80_000)]},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 0},
    }


with Cluster(worker_count=2) as cluster:
    leader = cluster.find_leader()
    names = cluster.list_names("coordinator")
    follower = next(name for name in names if name != leader)

    def send_to_leader(method, path, body=None):
        return cluster.send_request(method, path, body, timeout_seconds=100, indices=[names.index(leader)])

    for name in cluster.list_names("worker"):
        incarnation = cluster.get_worker_status(name)["incarnation"]
        cluster.kill_process(name)
        cluster.restart_process(name, SLOW_SYNC_PREFIX)
        assert wait_until(lambda n=name, old=incarnation: cluster.get_worker_status(n)["incarnation"] != old, 30)

    url = cluster.config["coordinators"][names.index(follower)]
    connection = http.client.HTTPSConnection(url.removeprefix("https://"), context=cluster.tls)
    connection.request(
        "POST",
        "/v1/jobs?request_id=abandoned",
        json.dumps(build_job()),
        {"Authorization": f"Bearer {cluster.config['token']}"},
    )
    time.sleep(1)
    if not IS_CONTROL:
        cluster.send_signal(follower, signal.SIGSTOP)
    connection.close()
    closed_at = time.monotonic()
    time.sleep(DOCUMENTED_DELAY_SECONDS + 0.5)
    path = "/v1/jobs/" + hashlib.sha256(b"admin\nabandoned").hexdigest()[:16]
    assert send_to_leader("DELETE", path)[0] == 404, "the job was stored too fast"
    is_applied = wait_until(lambda: send_to_leader("GET", path)[0] == 200, 25, 0.5)
    print(f"the job exists {time.monotonic() - closed_at:.0f} s after the client closed: {bool(is_applied)}")

    # An equally slow request succeeds if its client waits and its follower runs.
    other_index = next(index for index, name in enumerate(names) if name not in (leader, follower))
    response = cluster.send_request("POST", "/v1/jobs", build_job(), timeout_seconds=100, indices=[other_index])
    assert response[0] == 201, response

sys.exit(1 if is_applied else 0)
