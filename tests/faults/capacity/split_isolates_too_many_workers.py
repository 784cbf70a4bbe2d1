# Bug 120: fixed
"""A split between the workers isolates workers on its larger side.

The data ports of two workers are cut from the other three while a run spans all five. Isolating the two suffices, and
they have the most failed links. A member reports only the peer that it waits for, which is mostly rank 0, so rank 0 is
isolated instead. Two splits are tried, since rank 0 is not known. No worker of the larger side may be isolated, and the
job must advance while the links are cut. Needs root, for private namespaces. `--control` cuts no link.
"""

import itertools
import time

from capacity_helpers import IS_CONTROL, exit_with_verdict
from cluster_helpers import start_namespace_cluster, wait_until

DATA_PORT = 7701
OBSERVATION_SECONDS = 30
ADVANCE_TIMEOUT_SECONDS = 60


def list_isolated_workers(cluster):
    return [
        worker["name"] for worker in cluster.call_api("GET", "/v1/cluster")["workers"] if worker["state"] == "isolated"
    ]


def observe_split(cluster, smaller_side):
    """Return (the workers outside `smaller_side` that are isolated during the split, whether the job advances during
    it)."""
    job = {
        "model": {"type": "hubbard", "size": [2, 2], "interaction": 4, "time_step": 0.01, "steps": 150_000},
        "observable": {"quantity": "density", "site": 0},
        "truncation": {"cutoff": 1e-8},
        "resources": {"workers": 5},
    }
    job_id = cluster.call_api("POST", "/v1/jobs", job)["id"]
    assert wait_until(lambda: cluster.call_api("GET", f"/v1/jobs/{job_id}")["layer"] > 10, 30), (
        "precondition: the job runs"
    )
    larger_side = set(cluster.names) - smaller_side
    if not IS_CONTROL:
        links = [*itertools.product(larger_side, smaller_side), *itertools.product(smaller_side, larger_side)]
        cluster.cut_links(links, DATA_PORT)
    start_time, previous_names, isolated_names, has_advanced = time.monotonic(), [], set(), False
    time.sleep(2)  # Heartbeats report the last layers from before the split.
    status = cluster.call_api("GET", f"/v1/jobs/{job_id}")
    assert status["state"] != "succeeded", f"precondition: the job ended before the split: {status}"
    layer_at_split = status["layer"]
    while time.monotonic() < start_time + (
        OBSERVATION_SECONDS if has_advanced or isolated_names & larger_side else ADVANCE_TIMEOUT_SECONDS
    ):
        status = cluster.call_api("GET", f"/v1/jobs/{job_id}")
        has_advanced |= status["layer"] > layer_at_split
        if (names := list_isolated_workers(cluster)) != previous_names:
            print(f"{time.monotonic() - start_time:.0f} s after cutting off {sorted(smaller_side)}, isolated: {names}")
        previous_names = names
        isolated_names |= set(names)
        time.sleep(0.2)
    print(f"the job was at layer {layer_at_split} after the split, and is {status['state']} at layer {status['layer']}")
    cluster.heal_links()
    cluster.call_api("POST", f"/v1/jobs/{job_id}/cancel")
    return isolated_names & larger_side, has_advanced and status["state"] not in ("refused", "failed", "cancelled")


cluster = start_namespace_cluster(machine_count=5, memory="200MiB", disk_mib=500)
time.sleep(10)  # Reports about a worker count only 10 s after its registration.
wrongly_isolated_names, has_advanced = observe_split(cluster, {"n4", "n5"})
if not wrongly_isolated_names and has_advanced:
    assert wait_until(lambda: not list_isolated_workers(cluster), 180), "precondition: all workers return"
    wrongly_isolated_names, has_advanced = observe_split(cluster, {"n1", "n2"})
exit_with_verdict(
    bool(wrongly_isolated_names) or not has_advanced,
    f"isolated on the larger side: {sorted(wrongly_isolated_names)}; the job advanced: {has_advanced}",
)
