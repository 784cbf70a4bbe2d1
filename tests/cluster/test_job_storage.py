"""Job files and results in etcd and on the workers."""

import base64
import json
import random

from cluster_jobs import compute_reference, make_chain_job
from local_cluster import wait_until


def make_incompressible_job(seed, point_count):
    """Return a job whose file and result each compress to about 9 bytes for each of 100 x `point_count` numbers."""
    generator = random.Random(seed)
    names = [f"p{index}" for index in range(100)]
    return {
        "qubits": 1,
        "circuit": {"layers": [[{"pauli": "X0", "parameter": name} for name in names]]},
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "initial_states": ["0"],
        "truncation": {"cutoff": 0},
        "parameters": [{name: generator.random() for name in names} for _ in range(point_count)],
    }


def encode_base64(text):
    return base64.b64encode(text.encode()).decode()


def count_etcd_keys(cluster, prefix):
    keys = {"key": encode_base64(f"paulimesh/{prefix}/"), "range_end": encode_base64(f"paulimesh/{prefix}0")}
    return int(cluster.call_etcd("kv/range", {**keys, "count_only": True}).get("count", 0))


def list_file_names(cluster):
    return sorted(path.name for worker in cluster.list_names("worker") for path in cluster.list_files(worker))


def replace_disks_in_turn(cluster, file_count):
    for worker in cluster.list_names("worker"):
        cluster.kill_processes(worker, cluster.get_leader())
        cluster.erase_disk(worker)
        cluster.start_processes()
        wait_until(
            lambda: sum(cluster.count_copies(name) >= 2 for name in set(list_file_names(cluster))) == file_count,
            f"{file_count} files have two copies",
        )


def test_large_job_and_result_are_worker_files_until_deleted(start_cluster):
    cluster = start_cluster(3)
    job = make_incompressible_job(seed=0, point_count=700)
    job_id = cluster.submit_job(job)
    result = cluster.wait_for_result(job_id)
    assert result["points"] == compute_reference(job)["points"]
    wait_until(lambda: count_etcd_keys(cluster, "blobs") == 0, "the outcome batches are deleted")
    replace_disks_in_turn(cluster, file_count=2)
    assert cluster.wait_for_result(job_id) == result
    assert cluster.fetch_document(f"/v1/jobs/{job_id}/input") == job
    assert cluster.api.send_request("DELETE", f"/v1/jobs/{job_id}").status == 200
    wait_until(lambda: list_file_names(cluster) == [], "the job's files are deleted")


def test_finished_jobs_move_from_etcd_to_workers(start_cluster):
    cluster = start_cluster(3, "--coordinator-option=--archive-threshold=1")
    job_ids = [cluster.submit_job(make_chain_job(seed, qubit_count=3, repeat=2)) for seed in range(4)]
    results = [cluster.wait_for_result(job_id) for job_id in job_ids]
    wait_until(lambda: count_etcd_keys(cluster, "blobs") == 0, "etcd holds no blob")
    replace_disks_in_turn(cluster, file_count=8)
    assert [cluster.wait_for_result(job_id) for job_id in job_ids] == results


def test_files_of_a_job_with_a_damaged_record_are_copied_again(start_cluster):
    cluster = start_cluster(3)
    job_id = cluster.submit_job(make_incompressible_job(seed=0, point_count=700))
    result = cluster.wait_for_result(job_id)
    wait_until(lambda: len(set(list_file_names(cluster))) == 2, "only the job file and the result remain")
    key = encode_base64(f"paulimesh/finished/{job_id}")
    record = cluster.call_etcd("kv/range", {"key": key})["kvs"][0]["value"]

    def restart_with_record(value):
        cluster.kill_processes(*cluster.list_names("coordinator"))
        cluster.call_etcd("kv/put", {"key": key, "value": value})
        cluster.start_processes()

    restart_with_record(encode_base64(base64.b64decode(record).decode().replace("-result-", "-resulu-")))
    assert cluster.get_status(job_id)["error"]["code"] == "record_damaged"
    replace_disks_in_turn(cluster, file_count=2)
    restart_with_record(record)
    assert cluster.wait_for_result(job_id) == result


def test_new_leader_loads_more_blobs_than_one_etcd_message_holds(start_cluster):
    cluster = start_cluster(1)
    cluster.kill_processes("worker-0")
    jobs = [make_incompressible_job(seed, point_count=400) for seed in range(14)]
    job_ids = [cluster.submit_job(job) for job in jobs]
    assert count_etcd_keys(cluster, "blobs") == len(jobs)
    cluster.kill_processes(cluster.get_leader())
    assert [cluster.fetch_document(f"/v1/jobs/{job_id}/input") for job_id in job_ids] == jobs


def test_write_of_deposed_leader_is_rejected(start_cluster):
    cluster = start_cluster(1)
    leader_index = cluster.list_names("coordinator").index(cluster.get_leader())
    key = encode_base64("paulimesh/leader")
    other_index = (leader_index + 1) % 3
    successor = {"version": 1, "name": f"coordinator-{other_index}", "url": cluster.config["coordinators"][other_index]}
    cluster.kill_processes(successor["name"])
    # The leader reads this key five times a second, so the submission usually arrives before it has noticed.
    with cluster.pause_processes(*cluster.list_names("coordinator")):
        cluster.call_etcd("kv/deleterange", {"key": key})
        cluster.call_etcd("kv/put", {"key": key, "value": encode_base64(json.dumps(successor))})
    assert cluster.api.send_once(leader_index, "POST", "/v1/jobs", make_chain_job(), timeout=30).status == 503
    assert count_etcd_keys(cluster, "active") + count_etcd_keys(cluster, "finished") == 0


def test_export_is_unavailable_while_the_holders_are_down(start_cluster):
    # The leader must not notice the crashes before the request, or it would not try the holders.
    cluster = start_cluster(2, "--coordinator-option=--worker-timeout=600")
    job_id = cluster.submit_job(make_chain_job(repeat=2, checkpoint={"keep_operator": True}))
    cluster.wait_for_result(job_id)
    target = f"/v1/jobs/{job_id}/operator"
    expected_terms = sorted(cluster.fetch_document(target)["terms"])
    cluster.kill_processes(*cluster.list_names("worker"))
    response = cluster.api.send_until_response_contains("no valid copy", 0, "GET", target)
    assert response.status == 503
    assert "no valid copy" in response.body["error"]["message"]
    cluster.start_processes()
    assert sorted(cluster.fetch_document(target)["terms"]) == expected_terms
