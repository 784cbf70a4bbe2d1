# Bug 109: fixed, slow
"""A follower answers `GET .../operator?largest=5` of a large operator with 503 "the leader is unreachable" on a healthy
cluster.

The leader visits all 3.5e9 terms on one thread before it sends a byte, and the follower's forwarding timeout is 10
minutes. The run takes about 12 minutes; it passes if the request succeeds or is still in progress after 660 s.
`--control` uses a small operator.
"""

import contextlib
import json
import sys
import time

from cluster_helpers import LocalCluster
from large_operator_job import build_periodic_floquet_job

RESPONSE_TIMEOUT_SECONDS = 660


def find_follower_index(cluster):
    for index in range(3):
        with contextlib.closing(cluster.open_connection(index)) as connection:
            connection.request("GET", "/v1/health")
            if not json.loads(connection.getresponse().read())["is_leader"]:
                return index
    raise AssertionError("all 3 coordinators report is_leader")


def main():
    with LocalCluster("--workers", "2", "--threads", "2", "--memory", "2GiB") as cluster:
        job_id = cluster.submit_job(build_periodic_floquet_job(1e-4 if "--control" in sys.argv else 3e-6))
        status = cluster.wait_for_job(job_id, 600)
        assert status["state"] == "succeeded", status
        connection, start_time = (
            cluster.open_connection(find_follower_index(cluster), RESPONSE_TIMEOUT_SECONDS),
            time.monotonic(),
        )
        connection.request(
            "GET",
            f"/v1/jobs/{job_id}/operator?largest=5",
            headers={"Authorization": f"Bearer {cluster.config['token']}"},
        )
        try:
            response = connection.getresponse()
            body = response.read()
        except TimeoutError:
            print(f"the export of {status['term_count']} terms is still in progress after {RESPONSE_TIMEOUT_SECONDS} s")
            return 0
        print(
            f"{status['term_count']} terms: status {response.status} after {time.monotonic() - start_time:.0f} s: "
            f"{body[:200]!r}"
        )
    return 0 if response.status == 200 else 1


if __name__ == "__main__":
    sys.exit(main())
