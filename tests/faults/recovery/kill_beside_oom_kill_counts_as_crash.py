# Bug 474: open
"""A killed worker reports a crash if another process of its cgroup has an OOM kill before the worker's restart.

The manual promises that kills never count. --control omits the OOM kill. The counters are the same after an OOM kill of
the worker itself, so a fix must also give this script another source that names the killed process.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import exit_with_verdict
from oom_counters import count_crashes_after_restart, mount_counters
from storage_cluster import IS_CONTROL, Cluster

OOM_KILL_COUNT = 0 if IS_CONTROL else 1

mount_counters()
with Cluster(worker_count=1) as cluster:
    count_crashes_after_restart(cluster, OOM_KILL_COUNT, OOM_KILL_COUNT)
    # The first restart's report precedes the second registration.
    crash_count = count_crashes_after_restart(cluster, OOM_KILL_COUNT, OOM_KILL_COUNT)
exit_with_verdict(crash_count > 0, f"{crash_count} crashes for two kills")
