# Bug 166: fixed
"""One flipped key bit on one etcd member makes the leader delete another, intact record on all members.

The bit turns `checkpoints/ID/1` into `checkpoints/ID/0` in the database of one member. When another machine is stopped,
the next leader compares two members, takes the entry for a renamed record, and moves it back: it writes `ID/1` and
deletes `ID/0` everywhere. The kept operator of point 0 is lost, and its files are deleted as garbage.

With --control, no bit is flipped. Imports deployment_helpers.py of faults/operations.
"""

import json
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until


def export_terms(client, job_id, point):
    process = client.run_command("export", job_id, "--point", point, retry_seconds=40)
    return sorted(json.loads(process.stdout)["terms"]) if process.returncode == 0 else process.stderr.strip()


def count_term_files(deployment):
    return len(list(deployment.directory.glob("data/*/*/files/*.terms")))


with Deployment() as deployment:
    assert deployment.start_cluster()
    client = deployment.client
    [job_id] = client.compute_results([build_job(cutoff=[1e-3, 1e-4])])
    expected_terms = [export_terms(client, job_id, point) for point in (0, 1)]
    assert all(isinstance(terms, list) for terms in expected_terms), expected_terms
    time.sleep(3)  # etcd commits its database, and the leader ends its first comparison of the members.
    stopped_name = client.fetch_document("workers")["leader"].removesuffix("-coordinator")
    damaged_name = next(name for name in deployment.machines if name != stopped_name)
    print(f"{count_term_files(deployment)} term files; the database of {damaged_name} is damaged, {stopped_name} stops")
    if not IS_CONTROL:
        deployment.flip_bits(damaged_name, f"paulimesh/checkpoints/{job_id}/1".encode())
    deployment.stop_machine(stopped_name)
    wait_until(client.is_serving, 20)
    deployment.start_machine(stopped_name)
    assert deployment.wait_for_vote(stopped_name, 60)
    time.sleep(5)
    changed_count = 0
    for point in (0, 1):
        terms = export_terms(client, job_id, point)
        changed_count += terms != expected_terms[point]
        print(f"point {point}: " + ("unchanged" if terms == expected_terms[point] else str(terms)[:200]))
    print(f"{count_term_files(deployment)} term files; {changed_count} of 2 kept operators are lost or changed")
sys.exit(1 if changed_count else 0)
