# Bug 394: fixed
"""A killed worker reports a crash if any process on its machine has had an OOM kill before the worker's restart.

Files in a private mount namespace stand in for the kernel's counters. A rise of the machine's count alone must not be
reported, and one of the count of the worker's cgroup must. `--control` omits the first rise. Needs root.
"""

import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, enter_mount_namespace, run_shell, wait_until

WORKER_NAME, TIMEOUT_SECONDS = "worker-0", 120


def write_counts(machine_count, cgroup_count):
    Path("/sys/fs/cgroup/vmstat").write_text(f"oom_kill {machine_count}\n")
    Path("/sys/fs/cgroup/memory.events").write_text(f"oom_kill {cgroup_count}\n")
    Path("/sys/fs/cgroup/memory/memory.oom_control").write_text(f"oom_kill {cgroup_count}\n")


def count_events(event_name):
    return len(cluster.list_log_events("coordinator", event_name))


def count_crashes_after_restart(machine_count, cgroup_count):
    registration_count = wait_until(lambda: count_events("worker_registered"), TIMEOUT_SECONDS)
    cluster.kill_process(WORKER_NAME)
    write_counts(machine_count, cgroup_count)
    cluster.restart_process(WORKER_NAME)
    assert wait_until(lambda: count_events("worker_registered") > registration_count, TIMEOUT_SECONDS)
    return count_events("worker_crashed")


enter_mount_namespace()
run_shell("mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory")
write_counts(0, 0)
run_shell("mount --bind /sys/fs/cgroup/vmstat /proc/vmstat")
with Cluster(worker_count=1) as cluster:
    false_crash_count = count_crashes_after_restart(0 if IS_CONTROL else 1, 0)
    count_crashes_after_restart(2, 1)
    is_reported = bool(wait_until(lambda: count_events("worker_crashed") > false_crash_count, TIMEOUT_SECONDS))
exit_with_verdict(
    false_crash_count > 0 or not is_reported,
    f"{false_crash_count} crashes for a kill in another cgroup; a kill in the worker's is reported: {is_reported}",
)
