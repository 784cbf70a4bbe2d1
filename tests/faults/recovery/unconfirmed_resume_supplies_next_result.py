# Bug 35: fixed
"""A confirmed `resume` is computed with the `partition_capacity` of another `resume` that was never accepted.

The leader is cut off from etcd, and gets `resume` with a large capacity, which times out. The client gives that up and
sends a small capacity to the next leader, which confirms it under the same revision number. The workers compute the
abandoned job file, so the job grows beyond the capacity that its stored job file states. Needs root.

--control cuts the same links, but omits the first `resume`.
"""

import json
import sys
import time

from cluster_helpers import build_hubbard_job, run_locally, start_namespace_cluster, wait_until

FIRST_CAPACITY, UNCONFIRMED_CAPACITY, CONFIRMED_CAPACITY, MAX_ROUND_COUNT = 200, 100000000, 400, 5
IS_CONTROL = "--control" in sys.argv


def build_job(capacity):
    return build_hubbard_job(20, 1e-5, resources={"workers": 5, "partitions": 16, "partition_capacity": capacity})


def wait_for_end(cluster, path):
    assert wait_until(
        lambda: cluster.call_api("GET", path + "?wait=1").get("state") in ("succeeded", "failed", "refused"), 90
    )


def resume_on_next_leader(cluster, path, names):
    for name in names:
        code, body = cluster.send_request("GET", "/v1/health", name=name, timeout_seconds=0.5)
        if code == 200 and json.loads(body)["is_leader"]:
            code = cluster.send_request(
                "POST", path + "/resume", {"partition_capacity": CONFIRMED_CAPACITY}, name=name
            )[0]
            return code not in (0, 503) and code
    return None


def run_round(cluster):
    """Return the result and the stored job file."""
    path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", build_job(FIRST_CAPACITY))["id"]
    wait_for_end(cluster, path)
    leader_name = cluster.wait_for_leader()
    other_names = [name for name in cluster.names[:3] if name != leader_name]
    for name in other_names:
        for port in (7702, 7703):
            cluster.cut_link(leader_name, name, port)
            cluster.cut_link(name, leader_name, port)
    if not IS_CONTROL:
        code = cluster.send_request(
            "POST", path + "/resume", {"partition_capacity": UNCONFIRMED_CAPACITY}, name=leader_name, timeout_seconds=1
        )[0]
        print(f"resume with {UNCONFIRMED_CAPACITY}: status {code or 'unknown (timeout)'}")
    code = wait_until(lambda: resume_on_next_leader(cluster, path, other_names), 60, 0.02)
    print(f"resume with {CONFIRMED_CAPACITY}: status {code}")
    cluster.heal_links()
    wait_for_end(cluster, path)
    documents = [cluster.call_api("GET", path + suffix) for suffix in ("/result", "/input")]
    time.sleep(3)  # The etcd member that was cut off catches up.
    return documents


cluster = start_namespace_cluster(machine_count=5)
for _ in range(2 if IS_CONTROL else MAX_ROUND_COUNT):
    result, job = run_round(cluster)
    expected = json.loads(run_locally(job, "--threads", "2")[3])
    if result["points"] != expected["points"]:
        print(
            f"FAULT: the job file has partition_capacity {job['resources']['partition_capacity']}; the job is "
            f"{result['state']} with "
            f"{len(result['points'][0]['steps'])} steps, and `run` gives {expected['state']} with "
            f"{len(expected['points'][0]['steps'])} steps"
        )
        sys.exit(1)
print("OK: all points equal those of `run`")
