# Bug 106: fixed
"""Concurrent `extend` or `resume --partition-capacity` requests exhaust the leader's memory, outside every limit.

Each request builds a JSON tree of the stored job, of about 15 times its text, before it waits for the parser's memory
limit. Nothing counts those trees for a text below 4 MiB. One user sends REQUEST_COUNT requests of 13 bytes.
A coordinator above LIMIT_MIB, which exceeds the sum of the documented limits for parsing and requests, is killed.
Afterwards every coordinator must be alive and answer /v1/health.
With --control the same requests are sent one at a time.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

REQUEST_COUNT = 150
LIMIT_MIB = 3300  # Parsing: 512 MiB + 2 GiB + 15 x 4 MiB. Requests: 512 MiB. The idle process: under 100 MiB.

gates = [{"gate": "cx", "qubits": [index % 2, 1 - index % 2]} for index in range(140_000)]
text = json.dumps(
    {
        "qubits": 2,
        "circuit": {"gates": gates},
        "initial_states": ["00"],
        "truncation": {"cutoff": 0},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "checkpoint": {"keep_operator": True},
    },
    separators=(",", ":"),
)
with LocalCluster(kill_above_mib=LIMIT_MIB) as cluster:
    token, leader_index = cluster.issue_token("alice"), cluster.find_leader_index()
    job_id = json.loads(cluster.send_with_retries(leader_index, "POST", "/v1/jobs", text, token)[1])["id"]
    assert cluster.run_json_command("result", job_id, "--wait", "--quiet")["state"] == "succeeded"
    connections = [cluster.open_connection(leader_index, 100) for _ in range(REQUEST_COUNT)]
    for connection in connections:
        connection.connect()

    def send_extension(connection):
        try:
            connection.request(
                "POST", f"/v1/jobs/{job_id}/extend", '{"repeat": 2}', {"Authorization": f"Bearer {token}"}
            )
            return connection.getresponse().status
        except OSError:
            return 0

    with ThreadPoolExecutor(1 if IS_CONTROL else REQUEST_COUNT) as executor:
        statuses = list(executor.map(send_extension, connections))
    time.sleep(0.2)
    unhealthy_names = cluster.list_unhealthy_coordinators()
    peak_mib = cluster.peak_mib[f"coordinator-{leader_index}"]

report_verdict(
    peak_mib > LIMIT_MIB or bool(unhealthy_names),
    f"job of {len(text) / 2**20:.1f} MiB, {REQUEST_COUNT} extend requests, statuses {sorted(set(statuses))}: the "
    f"leader "
    f"reached {peak_mib} MiB; killed at the limit: {cluster.killed_names}; unhealthy: {unhealthy_names}",
)
