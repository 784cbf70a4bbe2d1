# Bug 17: fixed
"""With five etcd members, one machine that dies while it rejoins keeps every restarted member out.

etcd allows one learner. Each restarted member removes itself and cannot be added again, so the voters shrink from
five to two while four machines are up, without a line in the supervisors' logs that names the cause.

Each member restarts with an empty etcd data directory, so that it has to rejoin. n2 and n3 must then serve a
linearizable read, and the delivered results must be readable.

With --control, the machine dies after it votes.
"""

import concurrent.futures
import sys
from pathlib import Path

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

MAX_TRIAL_COUNT, REJOIN_TIMEOUT_SECONDS = 3, 30


def stop_and_erase_member(name):
    deployment.stop_machine(name)
    deployment.erase_etcd_data(name)
    deployment.log_offsets[name] = len(deployment.read_log(name))


def has_etcd_process(name):
    """Return whether processes.json of `name` lists a live etcd, which `kill_machines` needs."""
    try:
        return Path(f"/proc/{deployment.list_pids(name)['etcd']}").exists()
    except (OSError, KeyError):
        return False


def kill_rejoining_machine():
    """Kill n1 while it is a learner, or with --control once it votes. Return whether it is a learner afterwards."""
    stop_and_erase_member("n1")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(deployment.start_machine, "n1")
        assert wait_until(
            lambda: (
                deployment.has_logged_vote("n1")
                or (not IS_CONTROL and has_etcd_process("n1") and deployment.is_learner("n1", "n5"))
            ),
            30,
            0.002,
        ), "precondition: n1 begins to rejoin within 30 s"
        deployment.kill_machines("n1")
    deployment.read_etcd_keys("n5")  # A linearizable read makes n5 apply a promotion that is already committed.
    return deployment.is_learner("n1", "n5")


with Deployment(machine_count=5, etcd_count=5) as deployment:
    assert deployment.start_cluster()
    expected_points = deployment.client.compute_results([build_job(seed, keeps_operator=False) for seed in range(2)])
    job_id = next(iter(expected_points))
    is_learner = any(kill_rejoining_machine() for _ in range(1 if IS_CONTROL else MAX_TRIAL_COUNT))
    assert is_learner != IS_CONTROL, (
        f"precondition: n1 is a learner after its kill: {is_learner}, expected {not IS_CONTROL}"
    )
    has_rejoined = {}
    for name in ("n2", "n3"):
        stop_and_erase_member(name)
        deployment.start_machine(name)
        has_rejoined[name] = bool(
            wait_until(lambda name=name: deployment.can_read_job_record(name, job_id), REJOIN_TIMEOUT_SECONDS)
        )
    wait_until(deployment.client.is_serving, 30)
    errors = deployment.client.list_unreadable_results(expected_points, retry_seconds=5)
    print(
        f"restarted members serve a linearizable read within {REJOIN_TIMEOUT_SECONDS} s: {has_rejoined}; "
        f"voters: {deployment.list_voter_names('n5')}; unreadable results: {errors}"
    )
sys.exit(0 if all(has_rejoined.values()) and not errors else 1)
