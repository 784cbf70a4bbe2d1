# Bug 320: fixed
"""A batch of finished points that a new leader cannot read from etcd for 10 s is never read again.

The script removes a batch from etcd for that time. The only worker is down, so that no point is recomputed.
"""

import base64
import json
import sys
import time

from storage_cluster import Cluster, build_long_result_job, wait_until

job = build_long_result_job(0, repeat=20)
job["circuit"]["gates"] = [{"pauli": "X0", "parameter": "angle"}, *job["circuit"]["gates"] * 300]
job["parameters"] = [{"angle": 0.3 + 1e-5 * index} for index in range(50000)]
with Cluster(worker_count=1) as cluster:

    def call_etcd(method, request):
        """Repeat the request while etcd elects a leader."""
        for _ in range(120):
            if "header" in (response := cluster.call_etcd(method, request)):
                return response
            time.sleep(1)
        raise TimeoutError(response)

    def list_entries(prefix):
        bounds = {"key": f"paulimesh/{prefix}/", "range_end": f"paulimesh/{prefix}0"}
        request = {name: base64.b64encode(key.encode()).decode() for name, key in bounds.items()}
        return call_etcd("kv/range", request)["kvs"]

    def list_batch_names():
        record = json.loads(base64.b64decode(list_entries("active")[0]["value"]))
        return [batch["name"] for batch in record["outcome_batches"]]

    def count_finished_points():
        return cluster.get_status(job_id).get("finished_run_count", 0)

    job_id = cluster.submit_job(job)
    assert wait_until(lambda: len(list_batch_names()) >= 2, 200, 0.2), "precondition: two batches"
    for name in cluster.list_names("coordinator") + cluster.list_names("worker"):
        cluster.kill_process(name)
    key = base64.b64encode(f"paulimesh/blobs/{list_batch_names()[0]}".encode()).decode()
    entry = {"key": key, "value": call_etcd("kv/range", {"key": key})["kvs"][0]["value"]}
    call_etcd("kv/deleterange", {"key": key})
    for name in cluster.list_names("coordinator"):
        cluster.restart_process(name)
    reduced_count = wait_until(count_finished_points, 200, 0.2)
    assert reduced_count, "precondition: the leader loads the other batches"
    call_etcd("kv/put", entry)
    is_reloaded = wait_until(lambda: count_finished_points() > reduced_count, 60, 0.2)
    print(f"{reduced_count} points are finished without the batch, and {count_finished_points()} with it")
sys.exit(0 if is_reloaded else 1)
