# Bug 102: fixed
"""An OpenQASM `for` loop without a type copies its elements without counting them against the limit of 2e8 operations.

An endless loop over an array of large linear expressions is then parsed for about an hour instead of being refused
within seconds. The parse continues after the client disconnects. Nine such requests hold all of the leader's parsing
memory, and the jobs of other users get status 503. With --control, the loop variable has the type float.
"""

import contextlib
import json
import sys
import threading
import time

from cluster_helpers import LocalCluster

INPUT_COUNT = 20_000
REQUEST_COUNT = 9
ACCEPTANCE_TIMEOUT_SECONDS = 75
PROGRAM = f"""OPENQASM 3.0;
qubit q;
input array[float, {INPUT_COUNT}] w;
def sum_inputs(int first, int last) -> float {{
  if (first == last) return w[first];
  int middle = (first + last) / 2;
  return sum_inputs(first, middle) + sum_inputs(middle + 1, last);
}}
float total = sum_inputs(0, {INPUT_COUNT - 1});
array[float, 4] totals = {{total, total, total, total}};
while (true) {{ for {"float" if "--control" in sys.argv else ""} element in totals {{}} }}
"""
COMMON_FIELDS = {
    "qubits": 1,
    "initial_states": ["0"],
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "truncation": {"cutoff": 0},
}
endless_job = {
    "circuit": {"qasm_source": PROGRAM},
    "parameters": [{f"w[{index}]": 0 for index in range(INPUT_COUNT)}],
    **COMMON_FIELDS,
}
plain_job = {"circuit": {"gates": [{"pauli": "X0", "angle": 0.1}]}, **COMMON_FIELDS}


def post_and_disconnect(cluster, token):
    with contextlib.suppress(OSError), contextlib.closing(cluster.open_connection(0, timeout_seconds=5)) as connection:
        connection.request("POST", "/v1/jobs", json.dumps(endless_job), {"Authorization": f"Bearer {token}"})
        connection.getresponse().read()


with LocalCluster("--workers", "2", "--threads", "1", "--memory", "256M") as cluster:
    first_token, second_token = cluster.issue_token("first"), cluster.issue_token("second")
    threads = [threading.Thread(target=post_and_disconnect, args=(cluster, first_token)) for _ in range(REQUEST_COUNT)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    start_time, status, body = time.monotonic(), 0, b""
    while status != 201 and time.monotonic() < start_time + ACCEPTANCE_TIMEOUT_SECONDS - 35:
        with (
            contextlib.suppress(OSError),
            contextlib.closing(cluster.open_connection(0, timeout_seconds=35)) as connection,
        ):
            connection.request("POST", "/v1/jobs", json.dumps(plain_job), {"Authorization": f"Bearer {second_token}"})
            response = connection.getresponse()
            status, body = response.status, response.read()
    seconds = time.monotonic() - start_time
print(
    f"{seconds:.0f} s after {REQUEST_COUNT} requests of one user ended, the job of another user has status "
    f"{status}: {body[:160].decode()}"
)
sys.exit(0 if status == 201 else 1)
