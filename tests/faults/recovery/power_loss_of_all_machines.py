# Bug 163: fixed
"""A result, its operator, a cancellation, a revocation and a saved layer must survive a power loss of all machines.

Needs root. Each machine has an ext4 file system on a loop device. The power loss kills its processes, and shuts that
file system down without a flush, which discards everything that was not synced.
"""

import fcntl
import json
import os
import signal
import struct
import sys

from cluster_helpers import start_namespace_cluster, wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
LOOP_DEVICE_MAJOR = 7
TIMEOUT_SECONDS = 300


def build_job(repeat):
    bonds = [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": 0.3} for qubit in range(6)]
    fields = [{"pauli": f"X{qubit}", "angle": 0.2 + 0.01 * qubit} for qubit in range(7)]
    return {
        "qubits": 7,
        "circuit": {"layers": [bonds, fields, fields[:1], bonds[:1]] * 3, "repeat": repeat},
        "observable": [{"pauli": "Z3", "coefficient": 1}],
        "initial_states": ["0000000"],
        "truncation": {"cutoff": 0},
        "checkpoint": {"keep_operator": True, "interval_seconds": 0.2},
    }


def call_api(method, path, body=None):
    return cluster.call_api(method, path, body, retry_seconds=TIMEOUT_SECONDS)


def submit_job(request_id, repeat):
    return call_api("POST", f"/v1/jobs?request_id={request_id}", build_job(repeat))["id"]


def wait_for_status(job_id, is_expected):
    def get_expected_status():
        status = call_api("GET", f"/v1/jobs/{job_id}")
        return status if is_expected(status) else None

    status = wait_until(get_expected_status, TIMEOUT_SECONDS, 0.02)
    assert status, call_api("GET", f"/v1/jobs/{job_id}")
    return status


def read_outputs(job_id):
    operator = call_api("GET", f"/v1/jobs/{job_id}/operator")
    assert "terms" in operator, operator
    return call_api("GET", f"/v1/jobs/{job_id}/result")["points"], sorted(operator["terms"])


def discard_unsynced_data(name):
    mount_path = cluster.directory / name
    descriptor = os.open(mount_path, os.O_RDONLY)
    assert os.path.ismount(mount_path)
    assert os.major(os.fstat(descriptor).st_dev) == LOOP_DEVICE_MAJOR
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


cluster = start_namespace_cluster(machine_count=3)
finished_id = submit_job("finished", 2)
wait_for_status(finished_id, lambda status: status["state"] == "succeeded")
expected_outputs = read_outputs(finished_id)
running_id, cancelled_id = submit_job("running", 1_000_000), submit_job("cancelled", 999_999)
token = call_api("POST", "/v1/tokens", {"user": "revoked"})
assert call_api("POST", f"/v1/jobs/{cancelled_id}/cancel")["state"] == "cancelled"
call_api("DELETE", f"/v1/tokens/{token['id']}")
saved_layer = wait_for_status(running_id, lambda status: status["saved_layer"])["saved_layer"]

for name in cluster.names:
    cluster.send_signal(name, signal.SIGSTOP)
for name in cluster.names:
    cluster.kill_machine(name)
    discard_unsynced_data(name)
for name in cluster.names:
    assert wait_until(lambda name=name: os.system(f"umount {cluster.directory / name}") == 0, TIMEOUT_SECONDS)
    cluster.mount_disk(name)
    cluster.start_machine(name)

status = wait_for_status(running_id, lambda status: "state" in status)
checks = {
    "the saved layer": (status["saved_layer"] or 0) >= saved_layer,
    "the cancellation": call_api("GET", f"/v1/jobs/{cancelled_id}")["state"] == "cancelled",
    "the revocation": token["id"] not in json.dumps(call_api("GET", "/v1/tokens")),
    "the result and its operator": read_outputs(finished_id) == expected_outputs,
}
# A job whose saved files are lost pauses, and does not save again.
wait_for_status(running_id, lambda later: (later["saved_layer"] or 0) > status["saved_layer"])
print(checks)
sys.exit(not all(checks.values()))
