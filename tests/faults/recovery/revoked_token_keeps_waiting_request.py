# Bug 110: fixed
"""Revoking a token does not end its waiting request: the 401 comes only when the wait has run out.

No data reaches the client. The request keeps its connection and thread for up to 60 s.

--control cancels the job instead, which ends the wait at once.
"""

import http.client
import sys
import time

from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster

WAIT_SECONDS = 20
with Cluster() as cluster:
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    token = cluster.call_api("POST", "/v1/tokens", {"user": "alice"})
    job_id = cluster.call_api("POST", "/v1/jobs?user=alice", build_ising_job(2))["id"]
    connection = http.client.HTTPSConnection(
        cluster.config["coordinators"][0].removeprefix("https://"), context=cluster.tls, timeout=60
    )
    connection.request(
        "GET", f"/v1/jobs/{job_id}/result?wait={WAIT_SECONDS}", headers={"Authorization": f"Bearer {token['token']}"}
    )
    time.sleep(1)
    status, _ = (
        cluster.send_with_retries("POST", f"/v1/jobs/{job_id}/cancel")
        if IS_CONTROL
        else cluster.send_with_retries("DELETE", f"/v1/tokens/{token['id']}")
    )
    assert status in (200, 404), f"precondition: the change has status {status}"  # 404 is that of a retry.
    start_time = time.monotonic()
    response_status = connection.getresponse().status
    delay_seconds = time.monotonic() - start_time
has_fault = delay_seconds > WAIT_SECONDS / 2
print(
    f"{'FAULT' if has_fault else 'OK'}: the request with wait={WAIT_SECONDS} got status {response_status} after "
    f"{delay_seconds:.1f} s"
)
sys.exit(has_fault)
