# Bug 224: open
"""A memory refusal has no `operator_digest` and no export, although one live worker has held that operator.

The job does not fit when it is spread over a large and a small worker. The leader's try on the large one passes that
step, and fails at a later one. All further attempts, also the replays for the refused operator, are spread again and
fail. That depends on the shares, so the job is submitted several times. `--control` sets `resources.workers` to 1.
Imports the helpers of tests/faults/capacity.
"""

from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    describe_result,
    exit_with_verdict,
    restart_worker,
    run_command,
    run_job,
    start_cluster,
)

LARGE_MIB, SMALL_MIB, MAX_SUBMISSION_COUNT = 104, 40, 5
job = build_chain_job(qubit_count=11, repeat=8, cutoff=0, **({"resources": {"workers": 1}} if IS_CONTROL else {}))
with start_cluster(2, LARGE_MIB) as cluster:
    restart_worker(cluster, "worker-1", SMALL_MIB)
    for _ in range(MAX_SUBMISSION_COUNT):
        job_id, result = run_job(cluster, job)
        outcome = describe_result(result)
        assert result["state"] in ("succeeded", "refused"), outcome
        has_fault = False
        if result["state"] == "refused":
            digest = result["points"][0]["operator_digest"]
            export = run_command(cluster, "export", job_id, "--largest", "1")
            outcome += f"; operator_digest {digest}; export exit code {export.returncode}"
            has_fault = digest is None or export.returncode != 0
        if has_fault:
            break
        print(outcome)
    for event in cluster.list_log_events("attempt_started", "capacity_exceeded"):
        if event["job"] == job_id:
            print(event["event"], event.get("message") or {key: event.get(key) for key in ("worker_count", "layer")})
exit_with_verdict(has_fault, outcome)
