"""Steps that several fault tests share."""

import contextlib
import os
import signal
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from cluster_jobs import (
    choose_repeat,
    compute_reference,
    distribute_job,
    get_default_qubit_count,
    is_sanitized,
    make_chain_job,
)
from history_recorder import History, HistoryRecorder, make_workload
from local_cluster import TIMEOUT_SECONDS, LocalCluster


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


@contextlib.contextmanager
def slow_down_workers(cluster: LocalCluster) -> Iterator[None]:
    """Stop the workers for nine tenths of the block, so that a job of a second outlasts a delayed commit or poll."""
    # Sanitizers slow them down enough. Unlike a pid, a descriptor never names a later process.
    pids = [] if is_sanitized() else cluster.list_live_pids(cluster.list_names("worker"))
    descriptors, is_done = [os.pidfd_open(pid) for pid in pids], threading.Event()

    def send_signals(signal_number: int) -> None:
        for descriptor in descriptors:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(descriptor, signal_number)

    def alternate_signals() -> None:
        while not is_done.wait(0.005):
            send_signals(signal.SIGSTOP)
            is_done.wait(0.045)
            send_signals(signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
        for descriptor in descriptors:
            os.close(descriptor)


def submit_and_kill_worker(cluster: LocalCluster, job: dict[str, object]) -> str:
    """Return the id of `job`, whose member worker-0 is killed after its first save."""
    with slow_down_workers(cluster):
        job_id = cluster.submit_job(job)
        cluster.wait_for_save(job_id)
        cluster.kill_processes("worker-0")
    return job_id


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
