# Bug 114: fixed
"""A job that is paused by one failed disk keeps all its workers' threads, so other jobs stay `queued`.

The file system of n4 is shut down, so writes get EIO. A job on all five workers cannot save its final operator and is
`paused`. Its four other members have ended, but the scheduler still counts their threads. The user's next job, which
needs no disk and under 1 s, is "waiting for a free thread" indefinitely on an idle cluster, and is not paused with the
cause. Draining n4 does not help: the blocked member never reaches another step. The second job must succeed within 40
s. `--control` leaves the disk intact.
"""

import fcntl
import os
import struct
import sys

from cluster_helpers import build_hubbard_job, start_namespace_cluster, wait_until

EXT4_IOC_SHUTDOWN, EXT4_NO_LOG_FLUSH, OBSERVATION_SECONDS = 0x8004587D, 2, 40
cluster = start_namespace_cluster(machine_count=5)
if "--control" not in sys.argv:
    fcntl.ioctl(os.open(cluster.directory / "n4", os.O_RDONLY), EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_NO_LOG_FLUSH))


def submit_job(job):
    return "/v1/jobs/" + cluster.call_api("POST", "/v1/jobs", job)["id"]


def wait_for_state(path, *states):
    return wait_until(lambda: cluster.call_api("GET", path + "?wait=1")["state"] in states, OBSERVATION_SECONDS)


def print_state(label):
    print(
        label,
        [
            (worker["name"], worker["state"], worker["used_thread_count"])
            for worker in cluster.call_api("GET", "/v1/cluster")["workers"]
        ],
    )
    for path in (first_path, second_path):
        print(
            "   ",
            {
                key: value
                for key, value in cluster.call_api("GET", path).items()
                if key in ("state", "layer", "message")
            },
        )


first_path = submit_job(build_hubbard_job(10, 1e-5, resources={"workers": 5}, checkpoint={"keep_operator": True}))
assert wait_for_state(first_path, "succeeded", "paused")
second_path = submit_job(build_hubbard_job(20, 1e-5))
if wait_for_state(second_path, "succeeded"):
    print_state("the second job succeeded:")
    sys.exit(0)
print_state(f"FAULT: after {OBSERVATION_SECONDS} s:")
cluster.call_api("POST", "/v1/workers/n4/drain")
wait_for_state(second_path, "succeeded")
print_state(f"up to {OBSERVATION_SECONDS} s after `drain n4`:")
sys.exit(1)
