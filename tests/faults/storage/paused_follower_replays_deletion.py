# Bug 33: fixed
"""A follower that wakes from a pause forwards a deletion that was retried long ago, and deletes a newer job's result.

A client sends DELETE on its kept-alive connection to a paused follower, gives up after 4 s, closes the connection, and
retries on another coordinator, which the manual calls safe. It then submits a new job under the freed request id, and
gets its result. The follower wakes, reads the old request and forwards it. The new job has the same id, and is deleted.

--cancel replays a cancellation instead, which ends a job that has been resumed since.
--control sends the first request to another coordinator while the follower is paused.
"""

import contextlib
import http.client
import signal
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job

IS_CANCELLATION = "--cancel" in sys.argv

with Cluster() as cluster:
    coordinators = cluster.list_names("coordinator")
    follower_index = next(index for index, name in enumerate(coordinators) if name != cluster.find_leader())
    other_indices = [index for index in range(3) if index != follower_index]

    def send_to_others(method, path, body=None):
        return cluster.send_with_retries(method, path, body, indices=other_indices)

    job_id = cluster.submit_job(build_long_result_job(0, repeat=10**6 if IS_CANCELLATION else 5), "nightly")
    if not IS_CANCELLATION:
        cluster.wait_for_job(job_id)
    method, path = ("POST", f"/v1/jobs/{job_id}/cancel") if IS_CANCELLATION else ("DELETE", f"/v1/jobs/{job_id}")
    headers = {"Authorization": f"Bearer {cluster.config['token']}"}
    connection = http.client.HTTPSConnection(
        cluster.config["coordinators"][follower_index].removeprefix("https://"), context=cluster.tls, timeout=4
    )
    connection.request("GET", f"/v1/jobs/{job_id}", headers=headers)
    connection.getresponse().read()
    cluster.send_signal(coordinators[follower_index], signal.SIGSTOP)
    time.sleep(0.1)
    if not IS_CONTROL:
        with contextlib.suppress(TimeoutError):
            connection.request(method, path, headers=headers)
            connection.getresponse()
    connection.close()
    assert send_to_others(method, path)[0] in (200, 404)  # 404 is the status of a retried deletion.

    if IS_CANCELLATION:
        assert send_to_others("POST", f"/v1/jobs/{job_id}/resume")[0] == 200
    else:
        status, body = send_to_others("POST", "/v1/jobs?request_id=nightly", build_long_result_job(1, repeat=5))
        assert status in (200, 201), body
        job_id = body.decode().split('"id":"')[1].split('"')[0]
        assert send_to_others("GET", f"/v1/jobs/{job_id}/result?wait=30")[0] == 200
    cluster.send_signal(coordinators[follower_index], signal.SIGCONT)
    time.sleep(2)
    status = cluster.get_status(job_id)
has_fault = status.get("state") in (None, "cancelled")
print(
    f"{'FAULT' if has_fault else 'OK'}: after the follower woke, the "
    f"{'resumed' if IS_CANCELLATION else 'new, delivered'} job is: {status.get('state', status)}"
)
sys.exit(has_fault)
