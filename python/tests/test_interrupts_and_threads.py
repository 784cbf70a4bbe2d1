import os
import signal
import subprocess
import sys
import threading
import warnings
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from qiskit.circuit.library import efficient_su2
from qiskit.providers import JobStatus
from sample_jobs import build_long_job, build_rotation_job, wait_until

import paulimesh
from paulimesh.command import Command
from paulimesh.estimator import Estimator

# The circuit runs for many minutes. A process that a shell starts in the background inherits an ignored SIGINT.
ESTIMATOR_PROGRAM = """
import signal, sys, threading, time, paulimesh
from paulimesh.estimator import Estimator
from qiskit.circuit.library import efficient_su2
signal.signal(signal.SIGINT, signal.default_int_handler)
circuit = efficient_su2(10, reps=20)
points = [[0.3 + index / 1000] * circuit.num_parameters for index in range(300)]
job = Estimator(cluster=paulimesh.Cluster(sys.argv[1], user=sys.argv[2])).run([(circuit, "Z" * 10, points)])
"""


def find_waiting_command(process_id):
    """Return the id of the child process that waits for a cluster job, or None."""
    for path in Path("/proc").glob("[0-9]*"):
        try:
            parent_id = int((path / "stat").read_text().rpartition(")")[2].split()[1])
            if parent_id == process_id and b"\0result\0--wait\0" in (path / "cmdline").read_bytes():
                return int(path.name)
        except OSError:
            continue
    return None


@contextmanager
def start_estimator_program(cluster_path, user, statements):
    """Yield the process and the handle of its cluster job, once the Estimator waits for that job."""
    command = [sys.executable, "-c", ESTIMATOR_PROGRAM + statements, cluster_path, user]
    cluster = paulimesh.Cluster(cluster_path, user=user)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, **pipes, text=True, start_new_session=True) as process:
        try:
            wait_until(lambda: find_waiting_command(process.pid))
            yield process, cluster.get_job(cluster.list_jobs()[0].id)
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            for status in cluster.list_jobs():
                cluster.get_job(status.id).cancel()


def test_interrupt_of_another_wait_leaves_the_estimator_running(cluster_path):
    statements = """
signal.signal(signal.SIGINT, lambda *arguments: None)
print("ready", flush=True)
sys.stdin.readline()
print(job.status().name, flush=True)
job.cancel()
"""
    with start_estimator_program(cluster_path, "unrelated-interrupt", statements) as (process, handle):
        assert process.stdout.readline() == "ready\n"
        command_id = find_waiting_command(process.pid)
        os.killpg(process.pid, signal.SIGINT)
        assert handle.status().state in ("queued", "running")
        assert find_waiting_command(process.pid) == command_id
        assert process.communicate("\n", timeout=120)[0] == "RUNNING\n"
        assert handle.status().state == "cancelled"


def test_interrupt_of_the_estimator_ends_the_program_and_leaves_its_job(cluster_path):
    with start_estimator_program(cluster_path, "fatal-interrupt", "job.result()") as (process, handle):
        os.killpg(process.pid, signal.SIGINT)
        assert process.wait(120) == -signal.SIGINT
        assert handle.status().state in ("queued", "running")


def test_failed_wait_leaves_the_job_until_it_is_cancelled(cluster_path):
    cluster = paulimesh.Cluster(cluster_path, user="failed-wait")
    circuit = efficient_su2(10, reps=20)
    points = [[0.3 + index / 1000] * circuit.num_parameters for index in range(300)]
    job = Estimator(cluster=cluster).run([(circuit, "Z" * 10, points)])
    try:
        wait_until(lambda: find_waiting_command(os.getpid()))
        os.kill(find_waiting_command(os.getpid()), signal.SIGKILL)
        with pytest.raises(paulimesh.ClusterError, match="the wait for it failed"):
            job.result()
        assert job.status() == JobStatus.ERROR
        assert cluster.list_jobs()[0].state in ("queued", "running")
    finally:
        job.cancel()
    assert cluster.list_jobs()[0].state == "cancelled"


def test_cancel_can_be_repeated_after_a_failed_request(cluster_path, write_cluster_file, monkeypatch):
    cluster = paulimesh.Cluster(cluster_path, user="repeated-cancel")
    unauthorized_cluster = paulimesh.Cluster(write_cluster_file("repeated-cancel.json", token="unknown"))
    circuit = efficient_su2(10, reps=20)
    points = [[0.3 + index / 1000] * circuit.num_parameters for index in range(300)]
    job = Estimator(cluster=cluster).run([(circuit, "Z" * 10, points)])
    try:
        wait_until(lambda: find_waiting_command(os.getpid()))
        with monkeypatch.context() as patch:
            patch.setattr(cluster, "command_options", unauthorized_cluster.command_options)
            with pytest.raises(paulimesh.AuthorizationError):
                job.cancel()
        assert job.cancel()
        assert cluster.list_jobs()[0].state == "cancelled"
    finally:
        cluster.get_job(cluster.list_jobs()[0].id).cancel()
        wait_until(lambda: find_waiting_command(os.getpid()) is None)


def test_objective_changes_no_warning_filter_while_it_waits(monkeypatch):
    circuit = {"gates": [{"pauli": "X0", "parameter": "a"}]}
    objective = paulimesh.Objective(build_rotation_job(circuit=circuit, parameters=[{"a": 0.1}]))
    observed_filters, read_result = [], Command.read_result

    def record_filters(*arguments):
        observed_filters.append(list(warnings.filters))
        return read_result(*arguments)

    monkeypatch.setattr(Command, "read_result", record_filters)
    objective([0.2])
    assert observed_filters == [list(warnings.filters)]


class SynchronizedReader:
    """Lets a second thread reach `read` before the first one reads, unless a lock excludes it."""

    def __init__(self, file):
        self.seek, self._file, self._barrier = file.seek, file, threading.Barrier(2, timeout=0.5)

    def read(self):
        try:
            self._barrier.wait()
        except threading.BrokenBarrierError:
            self._barrier.abort()
        return self._file.read()


def test_concurrent_result_calls_read_the_whole_output():
    handle = paulimesh.submit(build_rotation_job())
    expected = handle.result().document
    handle._command._output = SynchronizedReader(handle._command._output)
    with ThreadPoolExecutor(2) as executor:
        futures = [executor.submit(handle.result) for _ in range(2)]
    assert [future.result().document for future in futures] == [expected] * 2


def test_forked_process_is_refused_the_wait_for_a_local_job():
    program = f"""
import os, paulimesh
handle = paulimesh.submit({build_long_job()!r}, threads=1)
if os.fork() == 0:
    try:
        handle.result(timeout=1)
    except Exception as error:
        print(type(error).__name__, flush=True)
    os._exit(0)
os.wait()
print(handle.status().state)
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "PaulimeshError\nrunning\n"


def test_failed_request_raises_if_exit_codes_are_discarded(cluster_path):
    handle = paulimesh.Cluster(cluster_path).get_job("0123456789abcd")
    previous_handler = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        with pytest.raises(paulimesh.JobNotFoundError):
            handle.extend(5)
    finally:
        signal.signal(signal.SIGCHLD, previous_handler)
