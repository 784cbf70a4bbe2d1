# Bug 378: fixed
"""A repeated `POST /v1/tokens` revives its token after a revocation, under the same leader or the next.

With --control the request is not repeated.
"""

import json
import secrets
import signal

from client_helpers import IS_CONTROL, LocalCluster, report_verdict, wait_until

with LocalCluster() as cluster:

    def send_until_definite(*arguments, **options):
        def send_request():
            response = cluster.send_request(cluster.find_leader_index(), *arguments, **options)
            return response[0] not in (0, 503) and response

        return wait_until(send_request, 60)

    request = {"user": "alice", "token": "pm_" + secrets.token_hex(32)}
    token_id = json.loads(send_until_definite("POST", "/v1/tokens", request)[1])["id"]
    assert send_until_definite("GET", "/v1/whoami", token=request["token"])[0] == 200
    send_until_definite("DELETE", f"/v1/tokens/{token_id}")
    statuses = []
    for changes_leader in (False, True):
        if changes_leader:
            cluster.send_signal(f"coordinator-{cluster.find_leader_index()}", signal.SIGKILL)
        if not IS_CONTROL:
            send_until_definite("POST", "/v1/tokens", request)
        statuses.append(send_until_definite("GET", "/v1/whoami", token=request["token"])[0])

report_verdict(statuses != [401, 401], f"the revoked token gets the statuses {statuses}")
