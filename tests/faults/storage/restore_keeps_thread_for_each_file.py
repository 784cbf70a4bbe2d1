# Bug 1017: fixed
"""A restore keeps an unjoined thread, with 8 MiB of address space and two mappings, for each file of a job.

The coordinator has `ulimit -v` of 6 GiB, under which it computes and backs up a sweep of 400 kept operators, but cannot
restore it. Without that limit, vm.max_map_count is reached at about 32,600 files. With --control there is no limit.
"""

import resource
import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job

POINT_COUNT = 400
SWEEP = {
    "qubits": 2,
    "circuit": {"gates": [{"pauli": "X0", "parameter": "angle"}], "repeat": 2},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["00"],
    "truncation": {"cutoff": 0},
    "parameters": [{"angle": index / POINT_COUNT} for index in range(POINT_COUNT)],
    "checkpoint": {"keep_operator": True},
}

with Deployment(2, etcd_count=1) as deployment:
    client, backup_directory = deployment.client, deployment.directory / "backup"
    assert deployment.start_cluster(120)
    if not IS_CONTROL:
        resource.prlimit(deployment.list_pids("n1")["coordinator"], resource.RLIMIT_AS, (6 << 30, 6 << 30))
    expected_points = client.compute_results([SWEEP, build_job()])
    assert client.fetch_document("backup", backup_directory)["job_count"] == 2
    assert client.run_command("delete", *expected_points).returncode == 0
    print(client.run_command("restore", backup_directory, timeout_seconds=900))
    if errors := client.list_unreadable_results(expected_points):
        print(f"FAULT: {len(errors)} of 2 jobs cannot be restored")
        sys.exit(1)
