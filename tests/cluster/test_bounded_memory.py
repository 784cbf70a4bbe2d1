"""Workers, coordinators and `paulimesh run` stay within their memory, whatever a job is large in."""

import contextlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_jobs import compute_reference, get_binary
from large_jobs import (
    make_damping_job,
    make_long_job,
    make_long_string_job,
    make_long_tolerance_job,
    make_many_gate_job,
    make_many_state_job,
    make_many_step_job,
)
from local_cluster import read_peak_resident_bytes

MEBIBYTE = 2**20
MEMORY_LIMIT_BYTES = 100 * MEBIBYTE
LARGE_JOBS = [
    make_many_step_job,
    make_many_gate_job,
    make_long_string_job,
    make_damping_job,
    make_many_state_job,
    make_long_tolerance_job,
]

pytestmark = pytest.mark.large


def read_role_peak_bytes(cluster, role):
    return max(read_peak_resident_bytes(cluster.get_pid(name)) for name in cluster.list_names(role))


@pytest.mark.parametrize("make_job", LARGE_JOBS)
def test_workers_refuse_a_large_job_within_their_memory(start_cluster, make_job):
    cluster = start_cluster(2, "--memory", MEMORY_LIMIT_BYTES, "--threads", 2)
    assert cluster.wait_for_result(cluster.submit_job(make_job()), exit_code=3)["error"]["kind"] == "memory"
    assert read_role_peak_bytes(cluster, "worker") <= MEMORY_LIMIT_BYTES
    job = make_long_job(3)
    assert cluster.wait_for_result(cluster.submit_job(job))["points"] == compute_reference(job)["points"]


def test_job_that_no_worker_can_compile_is_tried_once(start_cluster):
    cluster = start_cluster(3, "--memory", MEMORY_LIMIT_BYTES)
    refusal = cluster.wait_for_result(cluster.submit_job(make_many_step_job()), exit_code=3)
    assert "compiled job" in refusal["error"]["message"]
    assert len(cluster.read_events("attempt_started", "coordinator")) == 1


def test_coordinators_stream_a_large_result(start_cluster):
    cluster = start_cluster(2)
    job_id = cluster.submit_job(make_long_job(5000, point_count=80))
    cluster.wait_for_status(job_id, lambda status: status["finished_run_count"] > 20)
    assert len(cluster.api.send_to_coordinator(0, "GET", f"/v1/jobs/{job_id}/progress").body["points"]) == 80
    cluster.wait_for_state(job_id, "succeeded")
    for index in range(3):
        points = cluster.api.send_to_coordinator(index, "GET", f"/v1/jobs/{job_id}/result").body["points"]
        assert [len(point["steps"]) for point in points] == [5000] * 80
    # The document has 80 MB, and would take 400 MB as a JSON tree.
    assert read_role_peak_bytes(cluster, "coordinator") < 160 * MEBIBYTE


def test_concurrent_submissions_are_parsed_in_bounded_memory(start_cluster):
    cluster = start_cluster(1)
    cluster.run_command("drain", "worker-0")
    with ThreadPoolExecutor(4) as pool:
        assert len(set(pool.map(cluster.submit_job, [make_many_gate_job()] * 4))) == 4
    # The gates of one of them take over 300 MB.
    assert read_role_peak_bytes(cluster, "coordinator") < 300 * MEBIBYTE


@pytest.mark.parametrize("make_job", LARGE_JOBS)
def test_local_run_refuses_a_large_job_within_its_memory(make_job, tmp_path):
    (tmp_path / "job.json").write_text(json.dumps(make_job()))
    command = [get_binary(), "run", tmp_path / "job.json", "--quiet", "--threads=2", f"--memory={MEMORY_LIMIT_BYTES}"]
    peak_bytes = 0
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            with contextlib.suppress(TypeError):  # A process that has exited has no memory statistics.
                peak_bytes = max(peak_bytes, read_peak_resident_bytes(process.pid))
            time.sleep(0.001)
    assert process.returncode == 3
    assert 0 < peak_bytes <= MEMORY_LIMIT_BYTES + 16 * MEBIBYTE


def test_correction_tables_that_fit_no_worker_are_not_retried(start_cluster):
    cluster = start_cluster(3, "--memory", 48 * MEBIBYTE, "--threads", 1)
    model = {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.06, "steps": 24}
    job = {
        "model": model | {"boundary": "periodic", "next_hopping": -0.25, "order": 2},
        "observable": [{"pauli": "Z78", "coefficient": 1}],
        "truncation": {"cutoff": [1e-2, 3e-3]},
    }
    refusal = cluster.wait_for_result(cluster.submit_job(job), exit_code=3)
    assert "each of its workers holds whole" in refusal["error"]["message"]
    assert [event["worker_count"] for event in cluster.read_events("attempt_started", "coordinator")] in ([1], [1, 1])
