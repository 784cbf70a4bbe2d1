# Bug 1148: fixed, slow
"""A job without an intact record counts as one with missing copies until it is deleted, although it has them all.

`0 with missing copies`, which the manual awaits before the next disk may be lost, then never appears.
With --control no record is damaged.
"""

import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

REPAIR_TIMEOUT_SECONDS = 20

with Deployment(memory="200MiB") as deployment:
    assert deployment.start_cluster(120)
    client = deployment.client
    (job_id,) = client.compute_results([build_job()])
    for name in () if IS_CONTROL else deployment.machines:
        database_path = deployment.get_machine_directory(name) / f"{name}-etcd/member/snap/db"
        assert wait_until(lambda path=database_path: f"paulimesh/finished/{job_id}".encode() in path.read_bytes(), 20)
        deployment.flip_bits(name, f'"id":"{job_id}","input'.encode())
    leader_name = client.fetch_document("workers")["leader"].removesuffix("-coordinator")
    deployment.kill_process(deployment.list_pids(leader_name)["coordinator"])
    status = client.fetch_document("status", job_id, retry_seconds=60)
    counts = []
    is_repaired = wait_until(
        lambda: counts.append(client.fetch_document("workers")["under_replicated_job_count"]) or counts[-1] == 0,
        REPAIR_TIMEOUT_SECONDS,
    )
    file_count = len(list(deployment.directory.glob(f"data/*/*/files/*{job_id}*")))
    print(
        f"{'OK' if is_repaired else 'FAULT'}: the job is {status['state']}, its 2 files have {file_count} copies, and "
        f"{counts[-1]} jobs count as having missing copies"
    )
sys.exit(not is_repaired)
