# Bug 132: fixed
"""The `partition_capacity` refusal of one job names other partitions and counts under another `--memory`.

A refused step goes on as far as memory allows, and reports the largest overflow that it has seen by then. The manual
promises the same refusal everywhere. `--control` gives every execution the same memory.
"""

import json

from capacity_helpers import IS_CONTROL, build_chain_job, compute_reference, exit_with_verdict, run_job, start_cluster

job = build_chain_job(qubit_count=14, repeat=4, cutoff=1e-9, resources={"partition_capacity": 200})
memory_mib = 1024 if IS_CONTROL else 160
errors = {
    "run --memory 1024MiB": compute_reference(job, 1024)[0]["error"],
    f"second run --memory {memory_mib}MiB": compute_reference(job, memory_mib)[0]["error"],
}
with start_cluster(2, memory_mib) as cluster:
    errors[f"two workers of {memory_mib} MiB"] = run_job(cluster, job)[1]["error"]
for label, error in errors.items():
    print(f"{label}: {error['message']}")
assert all(error["kind"] == "partition_capacity" for error in errors.values()), (
    "precondition: kind is partition_capacity"
)
distinct_count = len({json.dumps(error, sort_keys=True) for error in errors.values()})
exit_with_verdict(distinct_count > 1, f"{distinct_count} distinct refusals in {len(errors)} executions of one job")
