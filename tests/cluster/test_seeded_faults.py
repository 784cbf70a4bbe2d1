"""Random faults under load. PAULIMESH_FAULT_SEEDS=FIRST:END selects the seeds."""

import json
import os

import pytest
from cluster_jobs import get_default_qubit_count
from fault_injector import FaultInjector
from history_checker import find_violations, read_history, summarize_history
from history_recorder import REQUEST_TIMEOUT_SECONDS, History
from job_scenarios import record_history, run_recorder
from lifecycle_recorder import LifecycleRecorder

SEEDS = range(*map(int, os.environ.get("PAULIMESH_FAULT_SEEDS", "0:2").split(":")))
FAULT_COUNT = 6
LIFECYCLE_SEED_STRIDE = 4


@pytest.mark.parametrize("seed", SEEDS)
def test_history_keeps_promises(start_cluster, tmp_path, seed):
    cluster = start_cluster(3 + seed % 2)
    with record_history(cluster, tmp_path / "history.jsonl", seed, client_count=2) as history:
        FaultInjector(cluster, history, seed).inject_faults(FAULT_COUNT)
    events = read_history(history.path)
    (tmp_path / "summary.json").write_text(json.dumps(summarize_history(events)))
    assert find_violations(events) == {}


@pytest.mark.parametrize("seed", SEEDS[::LIFECYCLE_SEED_STRIDE])
def test_kept_operators_and_deletions_keep_promises(start_cluster, tmp_path, seed):
    cluster = start_cluster(3)
    history = History(tmp_path / "history.jsonl")
    size = {"repeat": 60, "qubit_count": get_default_qubit_count() - 1}
    recorder = LifecycleRecorder(cluster.config_path, history, 3, REQUEST_TIMEOUT_SECONDS, **size)
    with run_recorder(recorder, seed, client_count=2):
        FaultInjector(cluster, history, seed).inject_faults(FAULT_COUNT)
    assert find_violations(read_history(history.path)) == {}
