# Bug 455: fixed
"""A new leader reports a paused job as `queued`, and so confirms `resume --from-start` without applying it.

Both holders of a job's saved layer are lost, and the job is paused. The leader's machine crashes, and the user runs
`paulimesh resume --from-start`, which retries until the next leader answers. After its exit code 0, the job must run.
`--control` does not crash the leader's machine. With `--cut-off` the holders are up, but unreachable.
"""

import json
import subprocess
import sys

from capacity_helpers import IS_CONTROL, build_chain_job, exit_with_verdict
from cluster_helpers import BINARY, start_namespace_cluster, wait_until


def get_status():
    return cluster.call_api("GET", path)


def set_draining(action):
    for name in cluster.names[:3]:
        cluster.call_api("POST", f"/v1/workers/{name}/{action}")


cluster = start_namespace_cluster(machine_count=5, disk_mib=400)
set_draining("drain")  # Only selects n4 and n5 as the holders.
job = build_chain_job(7, 100_000, 1e-9, resources={"workers": 1}, checkpoint={"interval_seconds": 1})
job_id = cluster.call_api("POST", "/v1/jobs", job)["id"]
path = "/v1/jobs/" + job_id
assert wait_until(lambda: get_status()["saved_layer"], 60), "precondition: a layer is saved"
for name in ("n4", "n5"):
    if "--cut-off" in sys.argv:
        for other_name in cluster.names[:3]:
            cluster.cut_link(other_name, name, 7701)
            cluster.cut_link(name, other_name, 7701)
        cluster.call_api("POST", f"/v1/workers/{name}/drain")
    else:
        cluster.kill_machine(name)
assert wait_until(lambda: get_status()["state"] == "paused", 60), "precondition: the job pauses"
set_draining("undrain")
assert wait_until(lambda: "resume --from-start" in get_status()["message"], 60), "precondition: the layer is missing"
if not IS_CONTROL:
    cluster.kill_machine(cluster.wait_for_leader())
command = [BINARY, "resume", job_id, "--from-start", "--json", "--timeout", "60", "--cluster", cluster.config]
response = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
print("exit code 0:", {key: response[key] for key in ("state", "saved_layer", "message")})
is_running = wait_until(lambda: get_status()["workers"], 20) and response["saved_layer"] is None
exit_with_verdict(
    not is_running, f"after the confirmed resume the job is {get_status()['state']}: {get_status()['message']}"
)
