# Bug 350: fixed
"""On a small worker with one thread, the check of the resident memory stops a job before its budget is exhausted.

The resident size varies between processes, so the outcome does too. `--control` has far more memory than the job needs.
"""

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict, run_job, start_cluster
from night_quench import build_night_quench_job

MEMORY_MIB, RUN_COUNT, TIMEOUT_SECONDS = 64 if IS_CONTROL else 44, 3, 400

messages = []
for _ in range(RUN_COUNT):
    with start_cluster(1, MEMORY_MIB) as cluster:
        _, result = run_job(cluster, build_night_quench_job(), TIMEOUT_SECONDS)
        messages += [event["message"] for event in cluster.list_log_events("capacity_exceeded")]
        peak_mib = cluster.get_peak_mib("worker")
    print(f"peak of {peak_mib} MiB: {describe_result(result)}")
    assert result["state"] in ("succeeded", "refused"), "precondition: the job succeeds or is refused"
    assert peak_mib <= MEMORY_MIB, f"the worker's resident memory exceeds {MEMORY_MIB} MiB"
messages = [message for message in messages if "resident memory" in message or "the process has reached" in message]
exit_with_verdict(bool(messages), f"failures of the check of the resident memory: {messages}")
