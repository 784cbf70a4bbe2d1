# Bug 363: fixed
"""A worker that receives no packet above 1,400 bytes is never isolated, so every retry of a job uses it again.

The job must succeed on the other four workers while the fault lasts. `--control` drops no packet. Needs root.
"""

import time

from capacity_helpers import IS_CONTROL, build_chain_job, drop_large_packets, exit_with_verdict
from cluster_helpers import start_namespace_cluster, wait_until

TIMEOUT_SECONDS = 240

cluster = start_namespace_cluster(disk_mib=500)
time.sleep(3)
if not IS_CONTROL:
    drop_large_packets("n5")
job = build_chain_job(6, 3, 1e-3, resources={"workers": 5}, checkpoint={"keep_operator": True})
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", job)["id"]
has_succeeded = wait_until(lambda: cluster.call_api("GET", path).get("state") == "succeeded", TIMEOUT_SECONDS, 0.5)
status = cluster.call_api("GET", path)
exit_with_verdict(not has_succeeded, f"the job is {status['state']}: {status['message']}")
