"""Random faults under load. PAULIMESH_FAULT_SEEDS=FIRST:END selects the seeds."""

import json
import os

import pytest
from fault_injector import FaultInjector
from history_checker import find_violations, read_history, summarize_history
from job_scenarios import record_history

SEEDS = range(*map(int, os.environ.get("PAULIMESH_FAULT_SEEDS", "0:2").split(":")))
FAULT_COUNT = 6


@pytest.mark.parametrize("seed", SEEDS)
def test_history_keeps_promises(start_cluster, tmp_path, seed):
    cluster = start_cluster(3 + seed % 2)
    with record_history(cluster, tmp_path / "history.jsonl", seed, client_count=2) as history:
        FaultInjector(cluster, history, seed).inject_faults(FAULT_COUNT)
    events = read_history(history.path)
    (tmp_path / "summary.json").write_text(json.dumps(summarize_history(events)))
    assert find_violations(events) == {}
