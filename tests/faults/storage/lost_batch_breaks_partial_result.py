# Bug 375: fixed
"""`result --partial` of a paused sweep fails while the workers that hold one batch of its finished points are down."""

import json

from storage_cluster import Cluster, build_long_result_job, wait_until

job = build_long_result_job(0)
job["circuit"]["gates"][0] = {"pauli": "X0", "parameter": "angle"}
job["parameters"] = [{"angle": 0.3 + 0.001 * index} for index in range(400)]


def wait_for_finished_indices(is_expected):
    """Return whether `--partial` succeeds with a set of finished points that satisfies `is_expected`."""

    def has_expected_points():
        process = cluster.run_command("result", job_id, "--partial", "--timeout", 2)
        points = json.loads(process.stdout)["points"] if process.returncode == 0 else None
        return points and is_expected({index for index, point in enumerate(points) if point["operator_digest"]})

    return wait_until(has_expected_points, 60, 1)


with Cluster(worker_count=2) as cluster:
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: len(cluster.list_holders(f"*{job_id}-outcomes*")) >= 2, 200), "precondition: 2 batches"
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name).check_returncode()  # So that no point is recomputed.
        cluster.kill_process(name)
    assert wait_until(lambda: cluster.get_status(job_id)["state"] == "paused", 60), "precondition: the job pauses"
    assert wait_for_finished_indices(lambda indices: True)
    cluster.start_processes()
    assert wait_for_finished_indices(bool)
