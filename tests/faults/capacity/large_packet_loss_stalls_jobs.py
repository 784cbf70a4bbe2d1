# Bug 289: fixed
"""A worker that receives no packet above 1,400 bytes, as after an MTU mismatch, stalls the jobs that are placed on it.

Its heartbeats still pass. Within 30 s each job must go on without that worker or be paused with the cause, and it must
succeed after the repair. `--control` drops all of its packets instead. Needs root.
"""

import time

from capacity_helpers import IS_CONTROL, build_chain_job, drop_large_packets, exit_with_verdict
from cluster_helpers import run_shell, start_namespace_cluster

STALL_LIMIT_SECONDS = 30
MARGIN_SECONDS = 10
RECOVERY_TIMEOUT_SECONDS = 180


def wait_for_state(states, timeout_seconds):
    """Return the first status with one of `states`, or the last one before the timeout."""
    start_time = time.monotonic()
    while True:
        seconds = time.monotonic() - start_time
        status = cluster.call_api("GET", f"/v1/jobs/{job_id}")
        if status["state"] in states or seconds > timeout_seconds:
            print(f"{status['state']} after {seconds:.0f} s: {status['message']}")
            return status
        time.sleep(0.5)


cluster = start_namespace_cluster(disk_mib=500)
time.sleep(3)
drop_large_packets("n5", 0 if IS_CONTROL else 1400)
job_id = cluster.call_api("POST", "/v1/jobs", build_chain_job(6, 3, 1e-3, resources={"workers": 5}))["id"]
status = wait_for_state(("paused", "succeeded"), STALL_LIMIT_SECONDS + MARGIN_SECONDS)
has_reacted = status["state"] == "succeeded" or (status["state"] == "paused" and "n5" in status["message"])
run_shell("nsenter --net=/run/netns/n5 nft delete table inet loss")
final_state = wait_for_state(("succeeded",), RECOVERY_TIMEOUT_SECONDS)["state"]
exit_with_verdict(
    not has_reacted or final_state != "succeeded",
    f"the job is {status['state']} during the fault, and {final_state} after it",
)
