# Bug 34: fixed
"""A job that reuses the request id of a deleted job succeeds with the deleted job's values.

`delete` removes the job's record in one etcd transaction, and its manifests beyond the first 120 in later ones. If the
leader crashes in between, the next leader loads the orphaned manifests, and accepts jobs before it removes them. The
new job has the same id, so its runs "continue" from the deleted job's final operators.

The etcd followers pause for 0.3 s only to fix the moment of the crash. The client retries the deletion until it is
confirmed, and then submits. The second submission may return another id. --control leaves out the crash.
"""

import signal
import sys
import threading
import time

from storage_cluster import IS_CONTROL, Cluster, run_locally

POINT_COUNT = 200


def build_job(first_angle):
    return {
        "qubits": 2,
        "circuit": {"gates": [{"pauli": "X0", "parameter": "angle"}], "repeat": 2},
        "initial_states": ["00"],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 0},
        "checkpoint": {"keep_operator": True},
        "parameters": [{"angle": first_angle + 0.001 * index} for index in range(POINT_COUNT)],
    }


def delete_and_resubmit(cluster, old_job, new_job):
    """Return the points of `old_job` and `new_job`, which have one request id."""
    job_id = cluster.submit_job(old_job, "nightly")
    old_points = cluster.get_result(job_id)["points"]
    leader = cluster.find_leader()
    leader_index = cluster.list_names("coordinator").index(leader)
    if not IS_CONTROL:
        followers = cluster.list_etcd_followers()
        for name in followers:
            cluster.send_signal(name, signal.SIGSTOP)
        deletion = threading.Thread(
            target=cluster.send_request, args=("DELETE", f"/v1/jobs/{job_id}", None, 10, [leader_index])
        )
        deletion.start()
        time.sleep(0.3)
        is_deletion_pending = deletion.is_alive()
        cluster.kill_process(leader)
        for name in followers:
            cluster.send_signal(name, signal.SIGCONT)
        assert is_deletion_pending, "precondition: the DELETE returned before the leader's crash"
    while (status := cluster.send_request("DELETE", f"/v1/jobs/{job_id}")[0]) not in (200, 404):
        time.sleep(0.002)
    new_job_id = cluster.submit_job(new_job, "nightly")
    result = cluster.get_result(new_job_id)
    print(f"the repeated deletion got status {status}; the new job is {result['state']}")
    cluster.call_api("DELETE", f"/v1/jobs/{new_job_id}")
    cluster.start_processes()
    return old_points, result["points"]


old_job, new_job = build_job(0.1), build_job(1.1)
expected_points = run_locally(new_job)["points"]
with Cluster() as cluster:
    # The new leader removes the orphans once it has read the finished jobs, so some of those widen the window.
    filler_job = {**build_job(0), "parameters": [{"angle": 0.5}], "checkpoint": {}}
    threads = [threading.Thread(target=lambda: [cluster.submit_job(filler_job) for _ in range(100)]) for _ in range(8)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    for trial in range(1 if IS_CONTROL else 4):  # noqa: B007 - read after the loop
        old_points, actual_points = delete_and_resubmit(cluster, old_job, new_job)
        wrong_indices = [index for index in range(POINT_COUNT) if actual_points[index] != expected_points[index]]
        if wrong_indices:
            break
if wrong_indices:
    index = wrong_indices[0]
    print(
        f"FAULT in trial {trial + 1}: {len(wrong_indices)} of {POINT_COUNT} points are wrong. Point {index}, "
        f"{actual_points[index]['parameters']}: "
        f"got {actual_points[index]['values']}, expected {expected_points[index]['values']}; the deleted job had "
        f"{old_points[index]['values']}"
    )
else:
    print("OK: the new job's points equal those of `paulimesh run`")
sys.exit(bool(wrong_indices))
