"""Random faults under load. PAULIMESH_FAULT_SEEDS=FIRST:END selects the seeds."""

import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster_jobs import get_default_qubit_count
from fault_injector import FaultInjector
from history_checker import find_violations, read_history, summarize_history
from history_recorder import History, HistoryRecorder, make_workload
from local_cluster import TIMEOUT_SECONDS

SEEDS = range(*map(int, os.environ.get("PAULIMESH_FAULT_SEEDS", "0:2").split(":")))
FAULT_COUNT = 6


@pytest.mark.parametrize("seed", SEEDS)
def test_history_keeps_promises(start_cluster, tmp_path, seed):
    worker_count = 3 + seed % 2
    cluster = start_cluster(worker_count)
    history = History(tmp_path / "history.jsonl")
    workload = make_workload(repeat=200, qubit_count=get_default_qubit_count() - 1)
    recorder = HistoryRecorder(cluster.config_path, history, workload, worker_count)
    with ThreadPoolExecutor(1) as executor:
        recording = executor.submit(recorder.record_clients, seed, client_count=2)
        try:
            FaultInjector(cluster, history, seed).inject_faults(FAULT_COUNT)
        finally:
            recorder.request_stop(TIMEOUT_SECONDS)
        recording.result()
    events = read_history(history.path)
    (tmp_path / "summary.json").write_text(json.dumps(summarize_history(events)))
    assert find_violations(events) == {}
