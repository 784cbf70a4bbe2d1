"""Checks the exports of operators that an earlier release stored. `--record` stores them with $PAULIMESH_BINARY."""

import json
import sys
import tempfile
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "cluster"))
from local_cluster import LocalCluster
from stored_cluster import WORKER_COUNT, load_fixture, summarize_operators, write_json, write_stored_state

FIXTURES_DIRECTORY = Path(__file__).resolve().parent / "fixtures"


def summarize_jobs(cluster: LocalCluster, job_ids: dict[str, str]) -> dict[str, object]:
    return {name: summarize_operators(cluster, cluster.wait_for_result(job_id)) for name, job_id in job_ids.items()}


def check_stored_operators(fixture_name: str, jobs: dict[str, dict[str, object]]) -> None:
    fixture_directory = FIXTURES_DIRECTORY / fixture_name
    with tempfile.TemporaryDirectory() as cluster_directory:
        cluster = LocalCluster(cluster_directory, WORKER_COUNT)
        try:
            if "--record" in sys.argv:
                job_ids = {name: cluster.submit_job(job) for name, job in jobs.items()}
                write_json(fixture_directory / "operators.json", summarize_jobs(cluster, job_ids))
                cluster.kill_processes(*cluster.list_names("worker"))
                write_stored_state(cluster, fixture_directory, job_ids)
                return
            actual = summarize_jobs(cluster, load_fixture(cluster, fixture_directory))
        finally:
            cluster.stop_processes()
    expected = json.loads((fixture_directory / "operators.json").read_text())
    changed_names = [name for name in jobs if actual[name] != expected[name]]
    assert not changed_names, f"the exports of {changed_names} have changed: {actual}, expected {expected}"
