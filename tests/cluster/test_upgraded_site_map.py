"""An active site map of arithmetic version 7 has a run for each site, and later versions one for each class."""

import base64
import json

from cluster_jobs import compute_reference, make_quench_job
from stored_cluster import read_records


def store_as_version_7(cluster, job_id, run_count):
    key = f"paulimesh/active/{job_id}"
    record = json.loads(read_records(cluster)[key])
    record |= {"version": 6, "arithmetic_version": 7}
    record["settings"]["run_count"] = run_count
    del record["settings"]["point_count"]
    entry = {"key": key, "value": json.dumps(record)}
    cluster.call_etcd("kv/put", {name: base64.b64encode(text.encode()).decode() for name, text in entry.items()})


def test_active_site_map_has_the_points_of_its_job_file_after_an_upgrade(start_cluster):
    """Bug 780: it was recomputed with `"site_symmetry": false`, which truncates other terms."""
    job = make_quench_job(6, 4) | {"observable": {"quantity": "spin", "site": "all"}, "truncation": {"cutoff": 1e-3}}
    expected_points = compute_reference(job)["points"]
    assert expected_points != compute_reference(job | {"site_symmetry": False})["points"]
    cluster = start_cluster(2)
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    job_id = cluster.submit_job(job)
    class_count = cluster.get_status(job_id)["run_count"]
    cluster.kill_processes(*cluster.list_names("coordinator"))
    store_as_version_7(cluster, job_id, len(expected_points))
    cluster.start_processes()
    for name in cluster.list_names("worker"):
        cluster.run_command("undrain", name)

    assert cluster.wait_for_result(job_id)["points"] == expected_points
    assert cluster.get_status(job_id)["run_count"] == class_count < len(expected_points)
