"""The deployment field worker_per_numa_node, on the NUMA nodes that this machine has."""

import json
import os
from pathlib import Path

import pytest
from local_cluster import wait_until
from test_deployment import Deployment


def test_each_numa_node_gets_a_worker_on_its_processors(tmp_path):
    nodes = [
        {processor for processor in os.sched_getaffinity(0) if (path / f"cpu{processor}").exists()}
        for path in Path("/sys/devices/system/node").glob("node[0-9]*")
    ]
    nodes = [processors for processors in nodes if processors]
    if not nodes:
        pytest.skip("the kernel lists no NUMA nodes")
    deployment = Deployment(tmp_path)
    deployment.configure_machines("a")
    configuration = json.loads(deployment.path.read_text())
    configuration["defaults"]["worker_per_numa_node"] = True
    deployment.path.write_text(json.dumps(configuration))
    deployment.start_machines("a")
    try:
        wait_until(lambda: len(deployment.client.get_workers()) == len(nodes), "the workers register")
        assert {worker["machine"] for worker in deployment.client.get_workers().values()} == {"a"}
        pids = deployment.list_pids("a")[-len(nodes) :]
        assert all("--numa-node" in Path(f"/proc/{pid}/cmdline").read_text() for pid in pids)
        assert sorted(map(os.sched_getaffinity, pids), key=min) == sorted(nodes, key=min)
    finally:
        deployment.stop_machines("a")
