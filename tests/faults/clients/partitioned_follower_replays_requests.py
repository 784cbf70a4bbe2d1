# Bug 33: fixed
"""Requests that a follower could not forward during a network partition are applied when the partition heals.

The link between one follower and the leader is cut for about 10 s. `delete` and `cancel` time out on that follower and
succeed on the leader. The user then submits a new job under the deleted job's request id, and resumes the cancelled
job. The follower keeps forwarding the abandoned requests, so the new job's confirmed result is deleted and the resumed
job is cancelled. No timing is needed beyond issuing the commands during the partition. Needs root. With --control the
commands go to the leader first.
"""

import json
import subprocess
import time

from client_helpers import IS_CONTROL, build_ising_job, report_verdict
from cluster_helpers import BINARY, start_namespace_cluster, wait_until

cluster = start_namespace_cluster(machine_count=3, disk_mib=500)


def write_config(names):
    path = cluster.directory / f"{'_'.join(names)}.json"
    path.write_text(
        json.dumps(
            {
                "coordinators": [f"https://{cluster.get_host(name)}:7700" for name in names],
                "token": cluster.token,
                "tls": {"ca_file": str(cluster.directory / "credentials/ca.pem")},
            }
        )
    )
    return path


def run_command(config_path, *arguments, job=None):
    completed = subprocess.run(
        [BINARY, *arguments, "--cluster", config_path],
        input=json.dumps(job),
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert completed.returncode == 0, f"{arguments}: exit code {completed.returncode}: {completed.stderr}"
    return completed.stdout.strip()


leader = cluster.wait_for_leader()
# The etcd leader stays connected to a majority, so the coordinators keep their roles.
follower = next(name for name in cluster.names if name not in (leader, cluster.find_etcd_leader()))
leader_config = write_config([leader])
user_config = leader_config if IS_CONTROL else write_config([follower, leader])
old_id = json.loads(
    run_command(user_config, "submit", "-", "--request-id", "nightly", "--wait", "--quiet", job=build_ising_job(3))
)["id"]
long_id = run_command(user_config, "submit", "-", job=build_ising_job(50_000, (2, 4), 0, resources={"workers": 1}))

cluster.cut_link(follower, leader)
cluster.cut_link(leader, follower)
start_time = time.monotonic()
run_command(user_config, "delete", old_id)
run_command(user_config, "cancel", long_id)
new_result = json.loads(
    run_command(leader_config, "submit", "-", "--request-id", "nightly", "--wait", "--quiet", job=build_ising_job(6))
)
assert new_result["state"] == "succeeded"
run_command(leader_config, "resume", long_id)
cluster.heal_links()
partition_seconds = time.monotonic() - start_time


def get_states():
    return [
        cluster.call_api("GET", f"/v1/jobs/{job_id}").get("state", "deleted") for job_id in (new_result["id"], long_id)
    ]


wait_until(lambda: get_states() == ["deleted", "cancelled"], 25, 0.5)
states = get_states()
report_verdict(
    states[0] == "deleted" or states[1] == "cancelled",
    f"after a partition of {partition_seconds:.0f} s between {follower} and the leader {leader}: the new job, "
    f"whose result "
    f"was delivered, is {states[0]}; the resumed job is {states[1]}",
)
