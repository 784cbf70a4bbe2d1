# Bug 105: fixed
"""A few `GET /progress` requests for a valid job of under 1 KiB exhaust the leader's memory.

The documented limit for sending results and progress is "512 MiB, plus one request". A request for an active job is
charged 16 MiB plus its stored results, but for a job with `accuracy` it builds a table of states x repeat numbers, here
400 MB. So 32 such requests are admitted at once. A coordinator above LIMIT_MIB is killed.
Afterwards every coordinator must be alive and answer /v1/health.
With --control one request is sent.
"""

import json
import time

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

REQUEST_COUNT = 1 if IS_CONTROL else 8
LIMIT_MIB = 2000  # 512 MiB, one request of 400 MiB, and a margin of 1 GiB.

job = {
    "qubits": 6,
    "circuit": {"gates": [{"pauli": "X0 X1", "angle": 0.1}, {"pauli": "Z0", "angle": 0.2}], "repeat": 1_000_000},
    "initial_states": [f"{index:06b}" for index in range(50)],
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "accuracy": {"tolerance": 0.01},
}
with LocalCluster(kill_above_mib=LIMIT_MIB) as cluster:
    token, leader_index = cluster.issue_token("alice"), cluster.find_leader_index()
    for name in ("worker-0", "worker-1"):  # The job stays queued, so no results are stored.
        assert cluster.run_command("drain", name).returncode == 0
    job_id = json.loads(cluster.send_with_retries(leader_index, "POST", "/v1/jobs", job, token)[1])["id"]
    connections = [cluster.open_connection(leader_index) for _ in range(REQUEST_COUNT)]
    for connection in connections:
        connection.connect()
    for connection in connections:
        connection.request("GET", f"/v1/jobs/{job_id}/progress", headers={"Authorization": f"Bearer {token}"})
    time.sleep(10)
    unhealthy_names = cluster.list_unhealthy_coordinators()
    peak_mib = cluster.peak_mib[f"coordinator-{leader_index}"]

report_verdict(
    peak_mib > LIMIT_MIB or bool(unhealthy_names),
    f"job of {len(json.dumps(job))} bytes, {REQUEST_COUNT} progress requests: the leader reached {peak_mib} MiB; "
    f"killed at the limit: {cluster.killed_names}; unhealthy: {unhealthy_names}",
)
