"""Steps that several fault tests share."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from cluster_jobs import choose_repeat, compute_reference, distribute_job, get_default_qubit_count, make_chain_job
from history_recorder import History, HistoryRecorder, make_workload
from local_cluster import TIMEOUT_SECONDS


def record_history(cluster, path, seed, client_count):
    workload = make_workload(repeat=200, qubit_count=get_default_qubit_count() - 1)
    recorder = HistoryRecorder(cluster.config_path, History(path), workload, len(cluster.list_names("worker")))
    return run_recorder(recorder, seed, client_count)


@contextlib.contextmanager
def run_recorder(recorder, seed, client_count):
    """Run seeded clients during the block, and then wait for their jobs."""
    with ThreadPoolExecutor(1) as executor:
        recording = executor.submit(recorder.record_clients, seed, client_count)
        try:
            yield recorder.history
        finally:
            recorder.request_stop(TIMEOUT_SECONDS)
        recording.result()


def start_saved_job(cluster, worker_count, **fields):
    """Return a job and its id once it has saved a layer."""
    job = distribute_job(make_chain_job(repeat=choose_repeat(seconds=2), **fields), worker_count)
    job_id = cluster.submit_job(job)
    cluster.wait_for_save(job_id)
    return job, job_id


def kill_all_workers(cluster, job_id):
    """Return the status of the job once it is paused."""
    cluster.kill_processes(*cluster.list_names("worker"))
    return cluster.wait_for_state(job_id, "paused")


def assert_job_recovers(cluster, job, job_id):
    result = cluster.wait_for_result(job_id)
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["recovery_count"] > 0
