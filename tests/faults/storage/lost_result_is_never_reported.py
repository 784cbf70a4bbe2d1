# Bug 531: fixed
"""All copies of jobs' files are destroyed.

The jobs stayed `succeeded` without a message, their results had the retryable status 503 permanently, `resume` was
refused, and `submit --output-directory` never exited. The loss must be reported, and the data recomputed on request.
"""

import json
import shutil

import pytest
from deployment_helpers import Deployment, wait_until
from result_jobs import build_result_job

import paulimesh

WORKER_NAMES = ("n2", "n3")
TIMEOUT_SECONDS = 60


def get_lost_data(job_id):
    return client.fetch_document("status", job_id)["lost_data"]


def list_lost_job_ids():
    return {status["id"] for status in client.fetch_document("jobs", "--lost")["jobs"]}


def submit_batch():
    process = client.run_command("submit", job_path, "--output-directory", result_path.parent)
    assert process.returncode == 0, process.stderr
    return json.loads(result_path.read_text())


def wait_for_worker_state(state):
    assert wait_until(lambda: client.get_worker_states() == dict.fromkeys(WORKER_NAMES, state), TIMEOUT_SECONDS)


def destroy_files(check_outage=lambda: None):
    deployment.kill_machines(*WORKER_NAMES)
    wait_for_worker_state("down")
    check_outage()
    for name in WORKER_NAMES:
        shutil.rmtree(deployment.get_machine_directory(name) / name)
        deployment.start_machine(name)
    wait_for_worker_state("up")


def has_no_blob():
    keys = deployment.read_etcd_keys("n1")
    return keys is not None and not any("/blobs/" in key for key in keys)


def check_long_results():
    """The job files are in etcd, so `resume` has all that it needs."""

    def check_outage():
        assert deployment.send_request("n1", "GET", f"/v1/jobs/{long_id}/result")[0] == 503
        assert list_lost_job_ids() == set()

    def get_saved_layer():
        return client.fetch_document("status", running_id)["saved_layer"]

    job_path.write_text(json.dumps(build_result_job(repeat=4000, seed=2)))
    batch_result = submit_batch()
    kept_job = build_result_job(repeat=5, checkpoint={"keep_operator": True})
    points = client.compute_results([build_result_job(repeat=4000), kept_job, build_result_job(repeat=6)])
    long_id, kept_id, _ = points
    operator = client.fetch_document("export", kept_id)
    running_job = build_result_job(repeat=1_000_000, state_count=1, resources={"workers": 2})
    running_id = client.submit_job(running_job | {"checkpoint": {"interval_seconds": 0.5}})
    assert wait_until(get_saved_layer, TIMEOUT_SECONDS)
    destroy_files(check_outage)

    assert list_lost_job_ids() == {batch_result["id"], long_id, kept_id, running_id}
    assert list(map(get_lost_data, (long_id, kept_id, running_id))) == [["result"], ["operator"], ["saved_layer"]]
    for route in (f"{long_id}/result", f"{long_id}/progress", f"{kept_id}/operator"):
        status, document = deployment.call_api("n1", "GET", f"/v1/jobs/{route}")
        assert (status, document["error"]["code"]) == (410, "data_lost"), (route, document)
    process = client.run_command("result", long_id, "--wait")
    assert process.returncode == 1
    assert "`resume` recomputes it" in process.stderr, process.stderr

    assert client.fetch_document("resume", running_id)["lost_data"] == []
    assert wait_until(get_saved_layer, TIMEOUT_SECONDS)
    client.run_command("cancel", running_id)

    cluster = paulimesh.Cluster(client.config_path)
    assert len(cluster.list_jobs(lost=True)) == 3
    job = cluster.get_job(long_id)
    assert job.status().lost_data == ["result"]
    with pytest.raises(paulimesh.DataLostError):
        job.result()
    job.resume()
    assert deployment.call_api("n1", "POST", f"/v1/jobs/{kept_id}/resume", {})[0] == 200
    for job_id, expected_points in points.items():
        assert client.fetch_document("result", job_id, "--wait", "--quiet")["points"] == expected_points
    assert client.fetch_document("export", kept_id) == operator
    result_path.unlink()
    recomputed = submit_batch()
    assert (recomputed["id"], recomputed["points"]) == (batch_result["id"], batch_result["points"])
    assert list_lost_job_ids() == set()


def check_archived_results():
    """The job files are lost with the results, so they have to be submitted again."""
    job_path.write_text(json.dumps(build_result_job(repeat=5)))
    batch_result = submit_batch()
    kept_job = build_result_job(repeat=5, seed=2, checkpoint={"keep_operator": True})
    extended_id = client.submit_job(kept_job, "--request-id=extended")
    client.fetch_document("result", extended_id, "--wait", "--quiet")
    client.fetch_document("extend", extended_id, "--repeat=7")
    extended_points = client.fetch_document("result", extended_id, "--wait", "--quiet")["points"]
    assert wait_until(has_no_blob, TIMEOUT_SECONDS)
    destroy_files()

    assert get_lost_data(extended_id) == ["input", "result", "operator"]
    process = client.run_command("resume", extended_id)
    assert process.returncode == 1
    assert "submit the job file again" in process.stderr, process.stderr
    assert client.submit_job(kept_job, "--request-id=extended") == extended_id
    assert client.fetch_document("resume", extended_id)["repeat"] == 7
    assert client.fetch_document("result", extended_id, "--wait", "--quiet")["points"] == extended_points
    result_path.unlink()
    recomputed = submit_batch()
    assert (recomputed["id"], recomputed["points"]) == (batch_result["id"], batch_result["points"])
    assert list_lost_job_ids() == set()


for check_results, options in ((check_long_results, []), (check_archived_results, ["--archive-threshold=1"])):
    with Deployment(3, etcd_count=1, memory="200MiB", coordinator_options=options) as deployment:
        deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
        deployment.write_file()
        assert deployment.start_cluster(120)
        client = deployment.client
        job_path, result_path = deployment.directory / "job.json", deployment.directory / "results/job.json"
        check_results()
