# Bug 224: fixed
"""One job on an idle cluster of a large and a small worker succeeds, or is refused for memory at varying layers.

The job can fit these workers, so it must not be refused at one submission and pass that layer at another. Some refusals
come from a failed restore: they have `capacity` 0, and rarely no digest, which is a fault too. `--control` leaves both
workers large. Imports the helpers of tests/faults/capacity.
"""

from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    describe_result,
    exit_with_verdict,
    restart_worker,
    run_job,
    start_cluster,
)

LARGE_MIB, SMALL_MIB, MAX_SUBMISSION_COUNT = 104, 40, 6
job = build_chain_job(qubit_count=11, repeat=8, cutoff=0)
outcomes = []
with start_cluster(2, LARGE_MIB) as cluster:
    if not IS_CONTROL:
        restart_worker(cluster, "worker-1", SMALL_MIB)
    for _ in range(MAX_SUBMISSION_COUNT):
        _, result = run_job(cluster, job)
        assert result["state"] in ("succeeded", "refused"), describe_result(result)
        error = result.get("error")
        digest = result["points"][0]["operator_digest"]
        print(f"{describe_result(result)}; operator_digest {digest}")
        outcomes.append(f"refused at layer {error['layer']}" if error else "succeeded")
        has_fault = len(set(outcomes)) > 1 or digest is None or (bool(error) and error["capacity"] == 0)
        if has_fault:
            break
exit_with_verdict(has_fault, f"outcomes of the same job: {outcomes}")
