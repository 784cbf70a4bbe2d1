# Bug 7: fixed
"""With one etcd member, as under Slurm, one flipped bit in its log makes the supervisor delete the intact database.

A log whose first record cannot be read counts as an empty disk. If no member has data, the supervisor deletes `member/`
and bootstraps an empty cluster, without a warning. It must keep the data: either serve it, or refuse to start.

With --control, no bit flips.
"""

import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job

with Deployment(machine_count=2, etcd_count=1) as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(seed) for seed in range(2)])
    deployment.stop_cluster()
    with next(deployment.get_machine_directory("n1").glob("*/member/wal/*.wal")).open("r+b") as file:
        header = bytearray(file.read(8))
        header[5] ^= 0 if IS_CONTROL else 1
        file.seek(0)
        file.write(header)
    is_serving = deployment.start_cluster(20)
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=5)
    key = f"paulimesh/finished/{next(iter(expected_points))}".encode()
    has_record = any(key in path.read_bytes() for path in deployment.get_machine_directory("n1").rglob("db"))
    print(f"serves: {is_serving}; a database still has the job's record: {has_record}; unreadable results: {errors}")
sys.exit(1 if errors and (is_serving or not has_record) else 0)
