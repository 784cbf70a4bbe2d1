# Bug 167: fixed
"""During the manual's rolling upgrade, a job that fits the cluster ends as `refused` for memory instead of pausing.

The leader counts only the workers of its own arithmetic version as the cluster's memory. Once the coordinator machines
are upgraded, a run that needs a remaining worker is refused, even while that worker is drained for its upgrade. The
job stays refused when the upgrade is complete.

With --control, all machines have the current release throughout: the same drain pauses the job, which then succeeds.
Needs $PAULIMESH_OTHER_BINARY.
"""

import os
import sys

from deployment_helpers import BINARY, IS_CONTROL, Deployment, wait_until

PREVIOUS_BINARY = BINARY if IS_CONTROL else os.path.abspath(os.environ["PAULIMESH_OTHER_BINARY"])
JOB = {
    "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.1, "steps": 12},
    "observable": {"quantity": "density", "site": [6, 6], "spin": "up"},
    "truncation": {"cutoff": 1.5e-5},
    "symmetry": False,
}


def drain_machine(deployment, name):
    assert wait_until(lambda: deployment.client.run_command("drain", name, "--wait").returncode == 0, 60), name


def upgrade_drained_machine(deployment, name):
    deployment.stop_machine(name)
    deployment.start_machine(name, binary=BINARY)
    assert "etcd" not in deployment.machines[name]["roles"] or deployment.wait_for_vote(name)
    assert deployment.client.run_command("undrain", name).returncode == 0
    assert wait_until(lambda: (deployment.client.get_worker_states() or {}).get(name) == "up", 30), name


def wait_for_state(client, job_id, states):
    wait_until(lambda: client.fetch_document("status", job_id)["state"] in states, 180)
    return client.fetch_document("status", job_id)


with Deployment(machine_count=4, binary=PREVIOUS_BINARY, memory="40MiB") as deployment:
    deployment.machines["n4"]["memory"] = "1500MiB"
    deployment.write_file()
    assert deployment.start_cluster()
    client = deployment.client
    client.binary = BINARY
    for name in ("n1", "n2", "n3"):
        drain_machine(deployment, name)
        upgrade_drained_machine(deployment, name)
    drain_machine(deployment, "n4")
    job_id = client.submit_job(JOB)
    status = wait_for_state(client, job_id, ("paused", "refused", "failed", "succeeded"))
    print(f"while n4 is drained: {status['state']}: {status['message']}")
    assert status["state"] != "succeeded", "precondition: the job must not fit on n1 to n3"
    upgrade_drained_machine(deployment, "n4")
    status = wait_for_state(client, job_id, ("refused", "failed", "succeeded"))
    print(f"after the upgrade, with the workers {client.get_worker_states()}: {status['state']}")
sys.exit(0 if status["state"] == "succeeded" else 1)
