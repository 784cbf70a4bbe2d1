# Bug 124: fixed
"""A job that succeeds on six idle workers is refused for memory on the same workers when it is repeated.

No fault is injected. Rank 0 reaches the resident limit of its 96 MiB with about 100,000 stored terms, while a worker
holds over 300,000 when the job has three members. `--control` spreads the job over three of the six workers.
"""

import sys

from cluster_helpers import LocalCluster, build_hubbard_job

IS_CONTROL = "--control" in sys.argv
job = build_hubbard_job(35, 6e-6, resources={"workers": 3 if IS_CONTROL else 6})
with LocalCluster("--workers", "6", "--threads", "2", "--memory", "96MiB") as cluster:
    for index in range(6 if IS_CONTROL else 15):
        status = cluster.wait_for_job(cluster.submit_job(job), 60)
        print(
            f"submission {index}: {status['state']}; peak MiB:",
            [peak for name, peak in cluster.peak_mib.items() if name.startswith("worker")],
        )
        if status["state"] != "succeeded":
            print("FAULT:", status["message"])
            sys.exit(1)
print("all submissions succeeded")
