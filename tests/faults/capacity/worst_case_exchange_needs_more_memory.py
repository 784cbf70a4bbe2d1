# Bug 134: fixed
"""Two workers of 59 MiB refuse the worst-case exchange, which release 313fcf2 finishes in the same memory."""

from capacity_helpers import build_chain_job, describe_result, exit_with_verdict, run_job, start_cluster

job = build_chain_job(qubit_count=10, repeat=8, cutoff=0, resources={"workers": 2}, checkpoint={"interval_layers": 3})
job["truncation"]["branch_cutoff"] = 0
with start_cluster(2, 59, "--worker-option=--random-hash") as cluster:
    for _ in range(2):
        _, result = run_job(cluster, job)
        if result["state"] != "succeeded":
            break
exit_with_verdict(result["state"] != "succeeded", describe_result(result))
