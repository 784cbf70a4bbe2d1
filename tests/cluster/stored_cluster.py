#!/usr/bin/env python3
"""Records the stored state of a small cluster as a fixture, and loads a fixture into a new cluster.

Usage: stored_cluster.py fixtures/VERSION
"""

import base64
import hashlib
import json
import shutil
import sys
import tempfile
from pathlib import Path

from cluster_jobs import make_chain_job, make_gradient_job
from local_cluster import LocalCluster, wait_until

WORKER_COUNT = 2
LARGE_CAPACITY = 1_000_000
KEY_RANGE = {"key": base64.b64encode(b"paulimesh/").decode(), "range_end": base64.b64encode(b"paulimesh0").decode()}


def limit_capacity(job, partition_capacity):
    """Return `job` with a capacity whose refusal leaves a checkpoint at a reproducible layer."""
    return {**job, "resources": {"workers": WORKER_COUNT, "partitions": 4, "partition_capacity": partition_capacity}}


HUBBARD_JOB = {
    "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.05, "steps": 6},
    "observable": {"quantity": "spin", "site": [6, 6]},
    "truncation": {"cutoff": [3e-3, 1e-4]},
}
ORBIT_JOB = {
    "model": {"type": "hubbard", "size": [5, 5], "interaction": 4, "time_step": 0.05, "steps": 5},
    "observable": {"quantity": "spin", "site": [2, 2]},
    "checkpoint": {"keep_operator": True},
}
TOLERANCE_JOB = {**ORBIT_JOB, "checkpoint": {}, "accuracy": {"tolerance": 2e-3}}
ISING_JOB = {
    "model": {"type": "ising", "size": [3, 3], "field": [0.7, 0.2, 0.4], "time_step": 0.05, "steps": 6},
    "observable": {"quantity": "spin", "site": [1, 1]},
    "initial_states": ["0" * 9],
    "truncation": {"cutoff": 1e-3},
}
QASM_LAYER = (
    "h q[0]; cx q[0],q[1]; rz(0.3) q[1]; cx q[0],q[1]; u3(0.4,1.1,2.0) q[2]; cx q[1],q[2]; rx(0.6) q[1]; rx(0.5) q[1];"
)
QASM_JOB = {
    "qubits": 3,
    "circuit": {"qasm_source": f'OPENQASM 2.0; include "qelib1.inc"; qreg q[3]; {QASM_LAYER * 4}'},
    "observable": [{"pauli": "Z1", "coefficient": 40.0}, {"pauli": "X0 X2", "coefficient": -3.0}],
    "initial_states": ["000"],
    "truncation": {"cutoff": 1e-6},
}
# The operator passes the 2^20 stored terms at which the layer rule starts, and then shrinks to a few thousand.
LAYER_RULE_JOB = {
    "model": {"type": "hubbard", "size": [8, 8], "interaction": 3, "time_step": 0.05, "steps": 170},
    "observable": [{"pauli": "Z26", "coefficient": 1}],
    "truncation": {"cutoff": 5e-5, "rule": "layers"},
    "checkpoint": {"keep_operator": True},
}
FINISHED_JOBS = {
    "archived": make_chain_job(seed=1, qubit_count=3, repeat=2),
    "kept": make_chain_job(seed=2, qubit_count=4, repeat=3, checkpoint={"keep_operator": True}),
    "refused": limit_capacity(make_chain_job(seed=3, qubit_count=5, repeat=5), 120),
    "orbits": {**ORBIT_JOB, "truncation": {"cutoff": [1e-2, 1e-3]}},
    "refused_orbits": limit_capacity({**ORBIT_JOB, "truncation": {"cutoff": [1e-2, 1e-4]}}, 150),
    "tolerance": TOLERANCE_JOB,
    "refused_tolerance": limit_capacity(TOLERANCE_JOB, 150),
    "ising": {**ISING_JOB, "checkpoint": {"keep_operator": True}},
    "budget": {**ORBIT_JOB, "truncation": {"max_terms": 500}},
    "qasm": {**QASM_JOB, "checkpoint": {"keep_operator": True}},
    "layers": LAYER_RULE_JOB,
}
# Sparse keys with one finished run, and dense keys with the three columns of a gradient.
ACTIVE_JOBS = {
    "hubbard": limit_capacity(HUBBARD_JOB, 300),
    "gradient": limit_capacity(make_gradient_job(seed=4, point_count=1, qubit_count=5, repeat=5), 120),
}


def write_json(path, document):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(document, indent=1) + "\n")


def read_records(cluster):
    """Return the keys and values in etcd, with the blobs in base64, and without the key that a lease holds."""
    records = {}
    for entry in cluster.call_etcd("kv/range", KEY_RANGE)["kvs"]:
        key = base64.b64decode(entry["key"]).decode()
        if "lease" not in entry:
            records[key] = entry["value"] if "/blobs/" in key else base64.b64decode(entry["value"]).decode()
    return records


def export_terms(cluster, job_id, query=""):
    return sorted(cluster.fetch_document(f"/v1/jobs/{job_id}/operator?{query}")["terms"])


def summarize_operators(cluster, result, query=""):
    """Return the term count and the SHA-256 of each point's exported operator."""
    operators = [
        export_terms(cluster, result["id"], f"point={index}&{query}") for index in range(len(result["points"]))
    ]
    return [
        {"term_count": len(terms), "sha256": hashlib.sha256(json.dumps(terms).encode()).hexdigest()}
        for terms in operators
    ]


def write_operators(cluster, directory, name, result):
    write_json(directory / "operators" / f"{name}.json", summarize_operators(cluster, result))


def run_jobs(cluster, directory):
    job_ids = {}
    for name, job in (FINISHED_JOBS | ACTIVE_JOBS).items():
        job_ids[name] = cluster.submit_job(job)
        result = cluster.wait_for_result(job_ids[name], exit_code=3 if "resources" in job else 0)
        if name in FINISHED_JOBS:
            write_json(directory / "results" / f"{name}.json", result)
        if name in FINISHED_JOBS and name not in ("archived", "tolerance"):
            write_operators(cluster, directory, name, result)
        if name == "hubbard":
            write_json(directory / "points/hubbard.json", result["points"])
        if name == "archived":
            wait_until(lambda: not any("/blobs/" in key for key in read_records(cluster)), "the job is archived")
            cluster.stop_processes()
            cluster.start_processes("--coordinator-option=--archive-threshold=16MiB")
    return job_ids


def record_fixture(cluster, directory):
    job_ids = run_jobs(cluster, directory)
    cluster.run_command("token", "issue", "user-a")
    cluster.kill_processes(*cluster.list_names("worker"))
    for name in ACTIVE_JOBS:
        cluster.run_command("resume", job_ids[name], "--partition-capacity", LARGE_CAPACITY)
    write_stored_state(cluster, directory, job_ids)


def write_stored_state(cluster, directory, job_ids):
    write_json(directory / "job_ids.json", job_ids)
    write_json(directory / "etcd.json", read_records(cluster))
    for worker in cluster.list_names("worker"):
        shutil.copytree(cluster.directory / worker / "files", directory / worker)


def load_fixture(cluster, directory, edit_records=None):
    """Replace the records and files of `cluster` by the fixture's, and return its job ids by name."""
    records = json.loads((directory / "etcd.json").read_text())
    for name, worker in cluster.get_workers().items():
        record = json.loads(records[f"paulimesh/workers/{name}"])
        record["identity"]["worker"]["address"] = worker["address"]
        records[f"paulimesh/workers/{name}"] = json.dumps(record)
    if edit_records:
        edit_records(records)
    cluster.kill_processes(*cluster.list_names("coordinator"), *cluster.list_names("worker"))
    cluster.call_etcd("kv/deleterange", KEY_RANGE)
    for key, text in records.items():
        value = text if "/blobs/" in key else base64.b64encode(text.encode()).decode()
        cluster.call_etcd("kv/put", {"key": base64.b64encode(key.encode()).decode(), "value": value})
    for worker in cluster.list_names("worker"):
        cluster.erase_disk(worker)
        shutil.copytree(directory / worker, cluster.directory / worker / "files")
    cluster.start_processes()
    return json.loads((directory / "job_ids.json").read_text())


def main():
    directory = Path(sys.argv[1])
    directory.mkdir(parents=True)
    with tempfile.TemporaryDirectory() as cluster_directory:
        cluster = LocalCluster(cluster_directory, WORKER_COUNT, "--coordinator-option=--archive-threshold=1")
        try:
            record_fixture(cluster, directory)
        finally:
            cluster.stop_processes()


if __name__ == "__main__":
    main()
