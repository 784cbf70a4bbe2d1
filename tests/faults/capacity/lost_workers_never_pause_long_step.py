# Bug 457: fixed, slow
"""A run that loses its worker twice without a step in 10 s is not paused, so it stalls for over 30 s as `running`.

The job's last step evaluates 12 Fermi seas, which takes longer than 9 s. Its worker is killed every 9 s, and the
supervisor restarts it. Within 33 s the job must reach a higher layer, or be paused as guarantees.md tabulates.
`--control` kills none, and waits for the job's end.
"""

import json
import signal
import subprocess
import time

from capacity_helpers import IS_CONTROL, exit_with_verdict
from cluster_helpers import BINARY, build_hubbard_job, start_namespace_cluster, wait_until

KILL_INTERVAL_SECONDS, KILL_COUNT, STALL_SECONDS = 9, 4, 33


def get_status():
    return cluster.call_api("GET", path)


def has_reacted():
    status = get_status()
    return status["state"] not in ("running", "queued") or status["layer"] > layer


cluster = start_namespace_cluster(machine_count=3, disk_mib=500, memory="400MiB")
job = build_hubbard_job(10, 2e-5, resources={"workers": 1}, checkpoint={"interval_layers": 1})
job["model"].update(
    time_step=0.1, output_steps=[10], occupations=[{"fermi_sea": {"up": n, "down": n}} for n in range(50, 73, 2)]
)
# After this gate the states are not Gaussian, so each image of each term is evaluated as a Pauli string, which is slow.
job["prepare"] = {"gates": [{"gate": "cz", "qubits": [0, 1]}]}
command = [BINARY, "submit", "-", "--cluster", cluster.config]
path = (
    "/v1/jobs/"
    + subprocess.run(command, input=json.dumps(job), stdout=subprocess.PIPE, text=True, check=True).stdout.strip()
)
assert wait_until(lambda: 0 < (status := get_status())["layer_count"] <= status["layer"] + 6, 200), "precondition"
while True:
    layer = get_status()["layer"]
    if not wait_until(has_reacted, 5):
        break
    assert get_status()["state"] == "running", "precondition: a step takes over 5 s"
start_time = time.monotonic()
for kill_index in range(0 if IS_CONTROL else KILL_COUNT):
    if wait_until(has_reacted, start_time + kill_index * KILL_INTERVAL_SECONDS - time.monotonic()):
        break
    status = get_status()
    print(
        f"{time.monotonic() - start_time:.0f} s:",
        {key: status[key] for key in ("state", "layer", "recovery_count", "message")},
    )
    for name in status["workers"]:
        cluster.send_signal(name, signal.SIGKILL, "worker")
is_right = has_reacted() or wait_until(
    has_reacted, 300 if IS_CONTROL else start_time + STALL_SECONDS - time.monotonic()
)
status = get_status()
exit_with_verdict(
    not is_right,
    f"after {time.monotonic() - start_time:.0f} s and {status['recovery_count']} recoveries the job is "
    f"{status['state']} at layer {status['layer']} (from {layer}), with the message {status['message']!r}",
)
