# Bug 298: fixed, slow
"""A sweep recomputes all saved points if a new leader cannot reach their holders for 10 s.

The holders are registered, so the missing batches count as returned at once, fail once more, and are never tried again.
The workers' data ports are blocked for 25 s while the leader is killed. `--control` blocks no port.
"""

import os
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, run_shell, wait_until

OUTAGE_SECONDS = 25

if not os.environ.get("HAS_NETWORK_NAMESPACE"):
    os.environ["HAS_NETWORK_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, "-u", *sys.argv])
run_shell("ip link set lo up")
job = build_long_result_job(0, repeat=50000)
job["circuit"]["gates"][0] = {"pauli": "X0", "parameter": "angle"}
job["parameters"] = [{"angle": 0.3 + 0.01 * index} for index in range(40)]
with Cluster(worker_count=3) as cluster:
    job_id = cluster.submit_job(job)
    assert wait_until(lambda: len(cluster.list_holders(f"*{job_id}-outcomes*")) >= 9, 200), "precondition: 9 batches"
    print("finished before the fault:", cluster.get_status(job_id)["finished_run_count"])
    for name in cluster.list_names("worker"):  # So that no point is recomputed.
        assert cluster.run_command("drain", name).returncode == 0
    cluster.kill_process(cluster.find_leader())
    if not IS_CONTROL:
        command_lines = [cluster.command_lines[name] for name in cluster.list_names("worker")]
        ports = ", ".join(line[line.index("--address") + 1].rsplit(":", 1)[1] for line in command_lines)
        run_shell(
            "nft 'add table inet fault; add chain inet fault input { type filter hook input priority 0; }; "
            f"add rule inet fault input tcp dport {{ {ports} }} reject with tcp reset'"
        )
        time.sleep(OUTAGE_SECONDS)
        run_shell("nft delete table inet fault")
    has_points = wait_until(lambda: cluster.get_status(job_id).get("finished_run_count", 0) >= 8, 90)
    print("afterwards:", cluster.get_status(job_id).get("finished_run_count"), "points are finished")
sys.exit(0 if has_points else 1)
