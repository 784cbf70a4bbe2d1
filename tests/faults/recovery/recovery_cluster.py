"""A job, a shifted clock and a change of leader, for the cluster of storage_cluster.py."""

from pathlib import Path


def build_ising_job(step_count, field=1.0, cutoff=1e-4, size=(3, 4), **fields):
    return {
        "model": {"type": "ising", "size": list(size), "field": field, "time_step": 0.1, "steps": step_count},
        "initial_states": ["0" * (size[0] * size[1])],
        "observable": {"quantity": "spin", "site": 5},
        "truncation": {"cutoff": cutoff},
        **fields,
    }


def build_clock_prefix(offset_seconds):
    """Return a command prefix that shifts the wall clock of one process, and not its monotonic clock. Needs the package
    libfaketime."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return [
        "env",
        f"LD_PRELOAD={library}",
        f"FAKETIME={offset_seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        "FAKETIME_FORCE_MONOTONIC_FIX=0",
        "NO_FAKE_STAT=1",
    ]


def replace_leader(cluster, prefix=()):
    """Kill the leader, and make a follower that is restarted with the command prefix `prefix` its successor."""
    leader = cluster.find_leader()
    successor, follower = [name for name in cluster.list_names("coordinator") if name != leader]
    for name in (successor, follower, leader):
        cluster.kill_process(name)
    cluster.restart_process(successor, prefix)
    assert cluster.find_leader() == successor
    for name in (follower, leader):
        cluster.restart_process(name)
    return successor
