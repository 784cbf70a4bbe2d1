# Bug 9: fixed
"""One flipped bit in a record of 0.2.0 on one etcd member loses a delivered result in the upgrade.

The record has no checksum, so the check before a rejoin accepts the Raft leader's database, although the other member
and the disk that is about to be erased both contradict it. The bit is in the name of the result's blob.

The members hold the fixture of 0.2.0, and restart without an identity marker, as after that release. The blob of
another result is deleted, as by a leader of 0.2.0 that has read a damaged name. With --control, nothing is damaged.
"""

import base64
import json
import sys
from pathlib import Path

from deployment_helpers import IS_CONTROL, Deployment, wait_until

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[2] / "cluster/fixtures/0.2.0"


def encode_text(text):
    return base64.b64encode(text.encode()).decode()


records = json.loads((FIXTURE_DIRECTORY / "etcd.json").read_text())
results = [json.loads((FIXTURE_DIRECTORY / f"results/{name}.json").read_text()) for name in ("kept", "refused")]
flipped_name, deleted_name = (
    json.loads(records[f"paulimesh/finished/{result['id']}"])["result"]["name"] for result in results
)

with Deployment(machine_count=4) as deployment:
    # The only coordinator starts last, since it would add checksums to the records.
    for name, machine in deployment.machines.items():
        machine["roles"] = ["coordinator", "worker"] if name == "n4" else ["etcd"]
    deployment.write_file()
    etcd_names = ("n1", "n2", "n3")
    assert all(deployment.start_machine(name).returncode == 0 for name in etcd_names)
    assert all(deployment.wait_for_vote(name, 120) for name in etcd_names)
    for key, text in records.items():
        request = {"key": encode_text(key), "value": text if "/blobs/" in key else encode_text(text)}
        assert wait_until(lambda request=request: "header" in deployment.try_call_etcd("n1", "kv/put", request), 60)
    leader, *followers = deployment.list_etcd_machines()
    deployment.append_log_entries(leader)
    if not IS_CONTROL:
        deployment.flip_bits(leader, rf'"name":"{flipped_name.removesuffix(".etcd")}(?=\.etcd")'.encode())
        request = {"key": encode_text(f"paulimesh/blobs/{deleted_name}")}
        assert "kvs" in deployment.call_etcd_with_retries(leader, "kv/range", request)
        deployment.call_etcd_with_retries(leader, "kv/deleterange", request)
    for name in (*followers, leader):
        deployment.stop_machine(name)
        (deployment.get_machine_directory(name) / f"{name}-etcd/identity").unlink()
        deployment.start_machine(name)
        print(name, "votes after its upgrade:", bool(deployment.wait_for_vote(name)))
    deployment.start_machine("n4")
    wait_until(deployment.client.is_serving, 30)
    error_count = 0
    for result in results:
        process = deployment.client.run_command("result", result["id"])
        if not process.stdout or json.loads(process.stdout) != result:
            print(f"the delivered result of job {result['id']} is unreadable or differs: {process.stderr}")
            error_count += 1
sys.exit(1 if error_count else 0)
