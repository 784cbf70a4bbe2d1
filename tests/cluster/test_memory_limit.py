"""The memory limit and the index ceiling of workers."""

import contextlib
import os
import signal
import threading
import time

import pytest
from cluster_jobs import compute_reference, distribute_job, make_chain_job
from local_cluster import read_peak_resident_bytes

MEBIBYTE = 2**20
MEMORY_LIMIT_BYTES = 50 * MEBIBYTE
# Buffers grow with the limit, so only a refusal slightly below it shows that the operator nearly fills the memory.
INSUFFICIENT_MEMORY_BYTES = 42 * MEBIBYTE


def make_dense_job(qubit_count, repeat):
    """Return a job in which nearly every string is present and half of them branch at each gate."""
    return make_chain_job(qubit_count=qubit_count, repeat=repeat, truncation={"cutoff": 0, "branch_cutoff": 0})


@contextlib.contextmanager
def slow_down_process(pid):
    """Stop the process for three quarters of the time."""
    is_done = threading.Event()

    def alternate_signals():
        while not is_done.wait(0.01):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.03)
            os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


def assert_peaks_within_limit(cluster):
    peaks = [read_peak_resident_bytes(cluster.get_pid(name)) for name in cluster.list_names("worker")]
    assert max(peaks) <= MEMORY_LIMIT_BYTES
    return peaks


@pytest.mark.large
def test_worst_case_exchange_stays_within_memory_limit(start_cluster):
    cluster = start_cluster(2, "--memory", MEMORY_LIMIT_BYTES, "--worker-option=--random-hash")
    job = distribute_job(make_dense_job(qubit_count=10, repeat=8), 2, interval_layers=3)
    with slow_down_process(cluster.get_pid("worker-1")):
        result = cluster.wait_for_result(cluster.submit_job(job))
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["remote_branch_count"] > 0.3 * result["statistics"]["branch_count"]
    assert max(assert_peaks_within_limit(cluster)) > 0.7 * MEMORY_LIMIT_BYTES
    cluster.stop_processes()
    cluster.start_processes("--memory", INSUFFICIENT_MEMORY_BYTES)
    assert cluster.wait_for_result(cluster.submit_job(job), exit_code=3)["error"]["kind"] == "memory"


@pytest.mark.large
def test_job_beyond_cluster_memory_is_refused(start_cluster):
    cluster = start_cluster(2, "--memory", MEMORY_LIMIT_BYTES)
    refusal = cluster.wait_for_result(cluster.submit_job(make_dense_job(qubit_count=14, repeat=8)), exit_code=3)
    assert refusal["error"]["kind"] == "memory"
    expected = compute_reference(make_dense_job(qubit_count=14, repeat=refusal["error"]["layer"] // 3))
    assert refusal["points"][0]["operator_digest"] == expected["points"][0]["operator_digest"]
    assert_peaks_within_limit(cluster)


def test_index_ceiling_refuses_job_until_it_is_raised(start_cluster):
    cluster = start_cluster(2, "--worker-option=--index-ceiling=4096")
    job_id = cluster.submit_job(make_chain_job(qubit_count=7, repeat=6))
    refusal = cluster.wait_for_result(job_id, exit_code=3)
    error = refusal["error"]
    assert (error["code"], error["kind"], error["capacity"]) == ("capacity_exceeded", "index_ceiling", 4096)
    assert error["required_count"] > error["capacity"]
    expected = compute_reference(make_chain_job(qubit_count=7, repeat=error["layer"] // 3))
    assert refusal["points"][0]["operator_digest"] == expected["points"][0]["operator_digest"]
    cluster.stop_processes()
    cluster.start_processes("--worker-option=--index-ceiling=1000000")
    cluster.run_command("resume", job_id)
    assert (
        cluster.wait_for_result(job_id)["points"]
        == compute_reference(make_chain_job(qubit_count=7, repeat=6))["points"]
    )
