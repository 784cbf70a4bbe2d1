# Bug 1622: fixed, slow
"""With a slow link between two racks, competing copies put every saved layer into one rack.

A job runs on one worker of rack a, and the link to rack b carries 4 Mbit/s for each machine. A competing copy inside
rack a completes each save, and the next save cancels the copy to rack b. The script then destroys rack a. Rack b was up
with free disk space all the time, so the job must continue there from its saved layer.

With --control, the link has no limit. Needs root.
"""

import json
import sys
import time

from capacity_helpers import IS_CONTROL, build_chain_job
from cluster_helpers import NamespaceCluster, run_shell, start_namespace_cluster, wait_until

RACK_A, RACK_B = ("n3", "n4"), ("n1", "n2")
DATA_PORT = 7701
OBSERVATION_SECONDS = 45
start_machine = NamespaceCluster.start_machine


def start_machine_in_rack(self, name, binary=None):
    if not self.supervisors:
        deployment = json.loads(self.deployment.read_text())
        for machine in deployment["machines"]:
            machine["failure_domain"] = "a" if machine["name"] in RACK_A else "b"
        self.deployment.write_text(json.dumps(deployment))
    start_machine(self, name, binary)


def limit_link_from_rack_a(name):
    run_shell(f"tc qdisc add dev v{name} root handle 1: htb")
    run_shell(f"tc class add dev v{name} parent 1: classid 1:1 htb rate 4mbit")
    for source in RACK_A:
        selector = f"match ip src {cluster.get_host(source)} match ip sport {DATA_PORT} 0xffff"
        run_shell(f"tc filter add dev v{name} parent 1: protocol ip u32 {selector} flowid 1:1")


def get_status():
    return cluster.call_api("GET", f"/v1/jobs/{job_id}")


def list_saved_steps(rack):
    return {path.name.split("-")[4] for name in rack for path in (cluster.directory / name).rglob("*.terms")}


NamespaceCluster.start_machine = start_machine_in_rack
cluster = start_namespace_cluster(machine_count=4, memory="256MiB", disk_mib=400)
client_command = f"PAULIMESH_CLUSTER={cluster.config} {cluster.binary}"
for name in RACK_B:
    run_shell(f"{client_command} drain {name}")  # Keeps it out of the run's placement.
    if not IS_CONTROL:
        limit_link_from_rack_a(name)
job = build_chain_job(10, 30000, 1e-9, resources={"workers": 1}, checkpoint={"interval_seconds": 5})
job_id = cluster.call_api("POST", "/v1/jobs", job)["id"]
assert wait_until(lambda: get_status()["layer"], 60), "precondition: the run starts"
for name in RACK_B:
    run_shell(f"{client_command} undrain {name}")
deadline = time.monotonic() + OBSERVATION_SECONDS
while time.monotonic() < deadline:
    time.sleep(5)
    status = get_status()
    print(
        {key: status[key] for key in ("layer", "saved_layer", "workers", "message")},
        f"saved steps in rack a: {list_saved_steps(RACK_A)}, in rack b: {list_saved_steps(RACK_B)}",
    )
assert status["saved_layer"], "precondition: a layer is saved"
for name in RACK_A:
    cluster.kill_machine(name)
time.sleep(10)
saved_layer = get_status()["saved_layer"]
wait_until(lambda: (status := get_status())["state"] == "running" and status["layer"] > saved_layer, 20)
status = get_status()
print({key: status[key] for key in ("state", "layer", "saved_layer", "workers", "message")})
if status["state"] == "paused":
    sys.exit(f"FAULT: saved layer {saved_layer} was lost with rack a, although rack b was up with free disk space")
