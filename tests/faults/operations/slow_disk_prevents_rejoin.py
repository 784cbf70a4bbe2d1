# Bug 19: fixed
"""While one etcd member's syncs take 1.2 s, another member that restarts removes itself and never rejoins.

The supervisor waits 1 s for a membership change. With two voters every change needs the slow disk, so each addition
times out, is committed afterwards, and is removed again. The cluster that tolerated the slow member now depends on it
for every write, and tolerates no further fault. strace delays the syncs.

The member restarts with an empty etcd data directory, so that it has to rejoin. It must serve a linearizable read.

With --control, no sync is delayed.
"""

import subprocess
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment() as deployment:
    assert deployment.start_cluster()
    (job_id,) = deployment.client.compute_results([build_job(keeps_operator=False)])
    leader, slow, restarted = deployment.list_etcd_machines()
    delay = "1us" if IS_CONTROL else "1200ms"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o/dev/null",
            "-etrace=fsync,fdatasync",
            f"-einject=fsync,fdatasync:delay_enter={delay}",
            f"-p{deployment.list_pids(slow)['etcd']}",
        ],
        stderr=subprocess.PIPE,
        text=True,
    )
    try:
        assert "attached" in tracer.stderr.readline()
        time.sleep(2)
        deployment.stop_machine(restarted)
        deployment.erase_etcd_data(restarted)
        deployment.start_machine(restarted)
        has_rejoined = bool(wait_until(lambda: deployment.can_read_job_record(restarted, job_id), 75))
        voters = deployment.list_voter_names(leader)
        assert tracer.poll() is None, f"precondition: strace exited with code {tracer.returncode}"
    finally:
        tracer.terminate()
    removal_count = deployment.read_log(leader, f"{leader}-etcd").count('"msg":"removed member"')
    print(
        f"{restarted} serves a linearizable read within 75 s: {has_rejoined}; removals: {removal_count}; "
        f"voters: {voters}; its supervisor logged etcd_member_voting: {deployment.has_logged_vote(restarted)}"
    )
sys.exit(0 if has_rejoined else 1)
