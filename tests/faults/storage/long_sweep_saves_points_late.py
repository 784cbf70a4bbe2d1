# Bug 319: fixed, slow
"""The interval between the saves of a sweep's finished points grows without a limit, so a crash repeats over 60 s.

The interval is 1 s plus 0.5 s for each earlier batch. Any sweep passes 60 s after an hour, and 170 s after eight. Here
7,400 fast points with long results fill 175 batches sooner. Slow points follow. All processes are killed
65 s after one of those has finished. --control omits the fast points.
"""

import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, wait_until

FAST_POINT_COUNT, SLOW_POINT_COUNT, UNSAVED_SECONDS = 0 if IS_CONTROL else 7400, 200, 65

# The tenth qubit has no gate, so its observables are fast.
job = build_chain_job(9, 60, 1e-9) | {"qubits": 10, "initial_states": [f"{index:010b}" for index in range(200)]}
del job["observable"]
job["observables"] = [
    {"name": f"o{index}", "terms": [{"pauli": "Z9" if index < FAST_POINT_COUNT else "Z4", "coefficient": 1 + index}]}
    for index in range(FAST_POINT_COUNT + SLOW_POINT_COUNT)
]
with Cluster(worker_count=2) as cluster:
    job_id = cluster.submit_job(job)

    def count_finished_points():
        return cluster.get_status(job_id).get("finished_run_count", 0)

    def wait_for_next_point():
        point_count = count_finished_points()
        assert wait_until(lambda: count_finished_points() > point_count, 100, 0.3), "precondition: a point finishes"
        return point_count + 1

    assert wait_until(lambda: count_finished_points() >= FAST_POINT_COUNT, 500, 0.3), "precondition: the fast points"
    # A point's result file is deleted once it is in a batch.
    assert wait_until(lambda: len(cluster.list_holders("*.result")) <= 3, 200, 0.3), "precondition: a new batch"
    expected_count = wait_for_next_point()
    time.sleep(UNSAVED_SECONDS)
    finished_count = count_finished_points()
    for name in cluster.processes:
        cluster.kill_process(name)
    cluster.start_processes()
    time.sleep(2)
    saved_count = count_finished_points()
    events = cluster.list_log_events("coordinator", "attempt_started")[-2:]
exit_with_verdict(
    saved_count < expected_count,
    f"{expected_count} points had finished {UNSAVED_SECONDS} s before the crash and {finished_count} at it; "
    f"{saved_count} remain. Restarted (run, layer): {[(event['run'], event['layer']) for event in events]}",
)
