# Bug 510: fixed, slow
"""While etcd's syncs are slow, a sweep of short runs makes other submissions and status requests fail with 503.

A transaction takes only 120 queued writes, so one write for each attempt makes the queue grow without a bound.
With --control syncs are not delayed.
"""

import subprocess
import time

from deployment_helpers import IS_CONTROL, Deployment

THREAD_COUNT = 24
SYNC_DELAY_MS = 400


def build_sweep(run_count, offset):
    return {
        "qubits": 3,
        "initial_states": ["000"],
        "circuit": {"layers": [[{"pauli": "X0", "parameter": "a"}], [{"pauli": "Y0 Z1", "angle": 0.3}]]},
        "observable": [{"pauli": "Z0", "coefficient": 1.0}],
        "truncation": {"cutoff": 1e-6},
        "parameters": [{"a": offset + index * 1e-5} for index in range(run_count)],
    }


with Deployment(2, etcd_count=1, threads=THREAD_COUNT, memory="2GiB") as deployment:
    assert deployment.start_cluster(90)
    if not IS_CONTROL:
        injection = f"inject=fdatasync:delay_exit={SYNC_DELAY_MS * 1000}"
        command = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fdatasync", "-e", injection]
        subprocess.Popen([*command, "-p", str(deployment.list_pids("n1")["etcd"])], stderr=subprocess.DEVNULL)
        time.sleep(1)
    sweep_id = deployment.client.submit_job(build_sweep(40_000, 0.1))
    start_time, failure_count = time.monotonic(), 0
    while time.monotonic() < start_time + 40:
        request_time = time.monotonic()
        code, _ = deployment.send_request("n1", "POST", "/v1/jobs", build_sweep(1, request_time))
        seconds = time.monotonic() - request_time
        status_code, status = deployment.send_request("n1", "GET", f"/v1/jobs/{sweep_id}")
        print(
            f"{request_time - start_time:.0f} s: submission {code} in {seconds:.1f} s; sweep status {status_code}",
            status.get("finished_run_count", status),
        )
        failure_count += code == 503 or status_code == 503
        if status.get("state") == "succeeded":
            break
        time.sleep(2)
    print("leader elections:", deployment.read_log("n1", "n1-coordinator").count("leader_elected"))
    assert failure_count == 0, f"{failure_count} probes had status 503"
