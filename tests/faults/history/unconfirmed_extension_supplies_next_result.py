# Bug 35: fixed
"""A confirmed extension succeeds with the values of another extension that was never accepted.

The leader is cut off from etcd, and gets `extend` to 20 repetitions. It never stores or confirms that, but its workers
already fetch and run the job file under the next revision number. The next leader confirms `extend` to 14 repetitions
under the same revision number, so the workers' attempt or cached job file counts as that of the confirmed extension.
The job file says 14 steps, while the result and the kept operator are those of 20. `--control` cuts the same links, but
omits the first `extend`.
"""

import json
import sys
import time

from cluster_helpers import build_hubbard_job, run_locally, start_namespace_cluster, wait_until

FIRST_REPEAT, UNCONFIRMED_REPEAT, CONFIRMED_REPEAT, MAX_ROUND_COUNT, IS_CONTROL = 10, 20, 14, 5, "--control" in sys.argv


def build_job(repeat):
    return build_hubbard_job(repeat, 1e-5, checkpoint={"keep_operator": True}, resources={"workers": 5})


def wait_for_end(cluster, path):
    assert wait_until(
        lambda: cluster.call_api("GET", path + "?wait=1").get("state") in ("succeeded", "failed", "refused"), 60
    )


def extend_on_next_leader(cluster, path, names):
    for name in names:
        code, body = cluster.send_request("GET", "/v1/health", name=name, timeout_seconds=0.5)
        if code == 200 and json.loads(body)["is_leader"]:
            code = cluster.send_request("POST", path + "/extend", {"repeat": CONFIRMED_REPEAT}, name=name)[0]
            return code not in (0, 503) and code
    return None


def run_round(cluster):
    """Return the first point of the result, or None if the second extension was rejected."""
    path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", build_job(FIRST_REPEAT))["id"]
    wait_for_end(cluster, path)
    leader_name = cluster.wait_for_leader()
    other_names = [name for name in cluster.names[:3] if name != leader_name]
    for name in other_names:
        for port in (7702, 7703):
            cluster.cut_link(leader_name, name, port)
            cluster.cut_link(name, leader_name, port)
    if not IS_CONTROL:
        code = cluster.send_request(
            "POST", path + "/extend", {"repeat": UNCONFIRMED_REPEAT}, name=leader_name, timeout_seconds=1
        )[0]
        print(f"extend to {UNCONFIRMED_REPEAT}: status {code or 'unknown (timeout)'}")
    code = wait_until(lambda: extend_on_next_leader(cluster, path, other_names), 60, 0.02)
    print(f"extend to {CONFIRMED_REPEAT}: status {code}")
    cluster.heal_links()
    wait_for_end(cluster, path)
    status, result, job = (cluster.call_api("GET", path + suffix) for suffix in ("", "/result", "/input"))
    print(f"the job is {status['state']} {status['message']}; its job file has {job['model']['steps']} steps")
    time.sleep(3)  # The etcd member that was cut off catches up.
    return result["points"][0] if code == 200 else None


cluster = start_namespace_cluster(machine_count=5)
expected, unconfirmed = (
    json.loads(run_locally(build_job(repeat))[3])["points"][0] for repeat in (CONFIRMED_REPEAT, UNCONFIRMED_REPEAT)
)
confirmed_round_count = 0
for _ in range(2 if IS_CONTROL else MAX_ROUND_COUNT):
    point = run_round(cluster)
    confirmed_round_count += point is not None
    if point not in (expected, None):
        print("FAULT: the result is not that of the job file")
        for label, item in (
            ("cluster", point),
            (f"`run`, {CONFIRMED_REPEAT} steps", expected),
            (f"`run`, {UNCONFIRMED_REPEAT} steps", unconfirmed),
        ):
            print(
                f"{label}: {len(item['values'][0])} values, the last {item['values'][0][-1]}, digest "
                f"{item['operator_digest']}"
            )
        sys.exit(1)
assert confirmed_round_count > 0, f"precondition: no round confirmed the extension to {CONFIRMED_REPEAT} repetitions"
print(f"the points of all {confirmed_round_count} confirmed rounds equal those of `run`")
