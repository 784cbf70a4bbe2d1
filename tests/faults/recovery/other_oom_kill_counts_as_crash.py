# Bug 394: fixed
"""A killed worker reports a crash if any process on its machine has had an OOM kill before the worker's restart.

Files in a private mount namespace stand in for the kernel's counters. A rise of the machine's count alone must not be
reported, and one of the count of the worker's cgroup must. `--control` omits the first rise. Needs root.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import exit_with_verdict
from oom_counters import TIMEOUT_SECONDS, count_crashes_after_restart, count_events, mount_counters
from storage_cluster import IS_CONTROL, Cluster, wait_until

mount_counters()
with Cluster(worker_count=1) as cluster:
    false_crash_count = count_crashes_after_restart(cluster, 0 if IS_CONTROL else 1, 0)
    count_crashes_after_restart(cluster, 2, 1)
    is_reported = bool(wait_until(lambda: count_events(cluster, "worker_crashed") > false_crash_count, TIMEOUT_SECONDS))
exit_with_verdict(
    false_crash_count > 0 or not is_reported,
    f"{false_crash_count} crashes for a kill in another cgroup; a kill in the worker's is reported: {is_reported}",
)
