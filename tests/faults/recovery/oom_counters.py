"""Files in a private mount namespace that stand in for the kernel's counters of OOM kills. Needs root."""

from pathlib import Path

from storage_cluster import enter_mount_namespace, run_shell, wait_until

WORKER_NAME, TIMEOUT_SECONDS = "worker-0", 120


def write_counts(machine_count, cgroup_count):
    Path("/sys/fs/cgroup/vmstat").write_text(f"oom_kill {machine_count}\n")
    Path("/sys/fs/cgroup/memory.events").write_text(f"oom_kill {cgroup_count}\n")
    Path("/sys/fs/cgroup/memory/memory.oom_control").write_text(f"oom_kill {cgroup_count}\n")


def mount_counters():
    enter_mount_namespace()
    run_shell("mount -t tmpfs none /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory")
    write_counts(0, 0)
    run_shell("mount --bind /sys/fs/cgroup/vmstat /proc/vmstat")


def count_events(cluster, event_name):
    return len(cluster.list_log_events("coordinator", event_name))


def count_crashes_after_restart(cluster, machine_count, cgroup_count):
    registration_count = wait_until(lambda: count_events(cluster, "worker_registered"), TIMEOUT_SECONDS)
    cluster.kill_process(WORKER_NAME)
    write_counts(machine_count, cgroup_count)
    cluster.restart_process(WORKER_NAME)
    assert wait_until(lambda: count_events(cluster, "worker_registered") > registration_count, TIMEOUT_SECONDS)
    return count_events(cluster, "worker_crashed")
