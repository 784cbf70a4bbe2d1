# Bug 319: fixed, slow
"""With a limited interval between its saves, a long sweep must extend its last batch, or its record would outgrow etcd.

Fast points with long results fill over 38 batches, and slow points follow. All processes are killed after the last
batch was replaced twice. The saved points must remain, with the values of a local run.
"""

import base64
import json
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job
from storage_cluster import Cluster, run_locally, wait_until

FAST_POINT_COUNT, SLOW_POINT_COUNT = 1800, 2000

# The tenth qubit has no gate, so its observables are fast.
job = build_chain_job(9, 60, 1e-9) | {"qubits": 10, "initial_states": [f"{index:010b}" for index in range(200)]}
del job["observable"]
job["observables"] = [
    {
        "name": f"o{index}",
        "terms": [{"pauli": "Z9" if index < FAST_POINT_COUNT else f"Z{2 + index % 3}", "coefficient": 1}],
    }
    for index in range(FAST_POINT_COUNT + SLOW_POINT_COUNT)
]
local_result = run_locally(job | {"observables": job["observables"][FAST_POINT_COUNT : FAST_POINT_COUNT + 3]})
with Cluster(worker_count=2) as cluster:
    job_id = cluster.submit_job(job)
    seen_names = set()

    def count_finished_points():
        return cluster.get_status(job_id).get("finished_run_count", 0)

    def count_replaced_batches():
        key = base64.b64encode(f"paulimesh/active/{job_id}".encode()).decode()
        entries = wait_until(lambda: cluster.call_etcd("kv/range", {"key": key}).get("kvs"), 120, 1)
        names = {batch["name"] for batch in json.loads(base64.b64decode(entries[0]["value"]))["outcome_batches"]}
        seen_names.update(names)
        return len(seen_names - names)

    assert wait_until(lambda: count_finished_points() > FAST_POINT_COUNT + 3, 500, 0.3), "precondition: slow points"
    expected_count, replaced_count = count_finished_points(), count_replaced_batches()
    assert wait_until(lambda: count_replaced_batches() >= replaced_count + 2, 300, 0.5), "no batch is extended"
    for name in cluster.processes:
        cluster.kill_process(name)
    cluster.start_processes()
    for name in cluster.list_names("worker"):  # So that no point is recomputed.
        assert cluster.run_command("drain", name).returncode == 0
    assert wait_until(lambda: count_finished_points() > expected_count, 120, 0.3), "saved points are lost"
    saved_count = count_finished_points() - FAST_POINT_COUNT
    points = json.loads(cluster.run_command("result", job_id, "--partial", timeout_seconds=300).stdout)["points"]
correct_count = sum(
    point["values"] == local_result["points"][index % 3]["values"]
    for index, point in enumerate(points[FAST_POINT_COUNT:])
)
print(f"{saved_count} slow points are saved, and {correct_count} have the expected values")
sys.exit(correct_count < saved_count)
