# Bug 20: fixed
"""A machine whose etcd role was moved boots once with its old file, and it and its successor remove each other without
end.

After "Move etcd and coordinator", n3 starts again, as an enabled systemd unit does at a reboot. Each of n3 and n4
removes the member that its own file does not list. The cluster has two voters most of the time, and tolerates no fault
then. The voters must be exactly n1, n2 and n4 in every sample.

With --control, n3 stays off.
"""

import sys
import time

from deployment_helpers import CONTROL_ROLES, IS_CONTROL, Deployment

EXPECTED_VOTER_NAMES = ["n1", "n2", "n4"]

with Deployment() as deployment:
    assert deployment.start_cluster()
    previous_path = deployment.path.with_name("previous.json")
    previous_path.write_text(deployment.path.read_text())
    deployment.stop_machine("n3")
    del deployment.machines["n3"]
    deployment.set_machine("n4", 4, CONTROL_ROLES)
    deployment.write_file()
    deployment.start_machine("n4")
    assert deployment.wait_for_vote("n4")
    assert deployment.restart_machine("n1")
    assert deployment.restart_machine("n2")
    # n3 waits for as long as the Raft leader is a machine that it does not know.
    member_id = deployment.call_etcd("n1", "maintenance/status", {})["header"]["member_id"]
    deployment.call_etcd(deployment.list_etcd_machines()[0], "maintenance/transfer-leadership", {"targetID": member_id})
    if not IS_CONTROL:
        deployment.start_machine("n3", path=previous_path)
    samples = []
    for _ in range(60):
        time.sleep(0.3)
        samples.append(deployment.list_voter_names("n1"))
    wrong_samples = [tuple(names) for names in samples if names != EXPECTED_VOTER_NAMES]
    print(
        f"samples whose voters are not {EXPECTED_VOTER_NAMES}: {len(wrong_samples)} of {len(samples)}: "
        f"{sorted(set(wrong_samples))}"
    )
sys.exit(1 if wrong_samples else 0)
