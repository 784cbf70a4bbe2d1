# Bug 21: fixed, slow
"""etcd's log and resident memory grow to gigabytes with ordinary jobs, although the manual budgets 128 MB for the log.

The launcher sets `--snapshot-count=10000`. Until that many entries exist, etcd takes no snapshot, so it deletes
no segment of its write-ahead log and keeps every entry in memory. An entry holds job files and results of up to
512 KiB each. This script submits, cancels and deletes 900 jobs whose compressed files have about 430 KB, and then
measures one member of the empty cluster. The limit is three times the documented 128 MB.

With --control, the job files are small.
"""

import concurrent.futures
import random
import sys
import time
from pathlib import Path

from deployment_helpers import IS_CONTROL, Deployment

JOB_COUNT = 900
MAX_LOG_BYTES = 3 * 128 * 10**6
generator = random.Random(0)
gates = [
    {"pauli": f"{generator.choice('XYZ')}{generator.randrange(4)}", "angle": generator.random()}
    for _ in range(10 if IS_CONTROL else 36_000)
]
job = {
    "qubits": 4,
    "circuit": {"gates": gates},
    "observable": [{"pauli": "Z0", "coefficient": 1.0}],
    "initial_states": ["0000"],
    "truncation": {"cutoff": 1e-3},
}


def submit_and_delete_job(_):
    job_id = deployment.client.submit_job(job)
    deployment.client.run_command("cancel", job_id)
    assert deployment.client.run_command("delete", job_id).returncode == 0


def read_anonymous_memory_mb():
    status = Path(f"/proc/{deployment.list_pids('n1')['etcd']}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) // 1000


with Deployment() as deployment:
    assert deployment.start_cluster()
    initial_memory_mb = read_anonymous_memory_mb()
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        list(executor.map(submit_and_delete_job, range(JOB_COUNT)))
    time.sleep(5)
    log_bytes = sum(path.stat().st_size for path in deployment.get_machine_directory("n1").glob("*/member/wal/*"))
    print(
        f"jobs on the cluster: {len(deployment.client.fetch_document('jobs')['jobs'])}; write-ahead log of n1: "
        f"{log_bytes // 10**6} MB; anonymous memory of its etcd: {initial_memory_mb} MB before, "
        f"{read_anonymous_memory_mb()} MB after"
    )
sys.exit(1 if log_bytes > MAX_LOG_BYTES else 0)
