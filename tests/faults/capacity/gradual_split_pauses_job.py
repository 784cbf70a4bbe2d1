# Bug 1153: fixed, slow
"""A split of the data ports that develops over 12 s isolates workers of its larger side in turn, and the job pauses.

The data ports of n4 and n5 are cut from the other three, one direction of one link each second. Once the split is
complete, the job must advance. `--control` cuts all links at once.
"""

import itertools
import time

from capacity_helpers import IS_CONTROL, exit_with_verdict
from cluster_helpers import start_namespace_cluster, wait_until

DATA_PORT = 7701
ADVANCE_TIMEOUT_SECONDS = 60
JOB = {
    "model": {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.01, "steps": 150_000},
    "observable": {"quantity": "density", "site": 0},
    "truncation": {"cutoff": 1e-8},
    "resources": {"workers": 5},
}

cluster = start_namespace_cluster(machine_count=5, memory="200MiB", disk_mib=500)
time.sleep(10)  # Reports about a worker count only 10 s after its registration.
path = "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", JOB)["id"]
assert wait_until(lambda: cluster.call_api("GET", path)["layer"] > 10, 30), "precondition: the job runs"
pairs = itertools.product(("n1", "n2", "n3"), ("n4", "n5"))
links = [link for pair in pairs for link in (pair, pair[::-1])]
for link in () if IS_CONTROL else links:
    cluster.cut_link(*link, DATA_PORT)
    time.sleep(1)
if IS_CONTROL:
    cluster.cut_links(links, DATA_PORT)
time.sleep(2)  # Heartbeats report the last layers from before the split.
layer_at_split = cluster.call_api("GET", path)["layer"]
has_advanced = wait_until(lambda: cluster.call_api("GET", path)["layer"] > layer_at_split, ADVANCE_TIMEOUT_SECONDS)
status = cluster.call_api("GET", path)
exit_with_verdict(
    not has_advanced, f"the job is {status['state']} at layer {status['layer']}, after {layer_at_split} at the split"
)
