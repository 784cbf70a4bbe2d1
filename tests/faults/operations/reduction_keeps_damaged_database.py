# Bug 383: fixed
"""The reduction from three etcd machines to one keeps a damaged database beside two intact ones.

One bit of a manifest is flipped on n1. The leader then drops the manifest, and deletes the kept operator's files. The
forced start must be refused, and succeed with the whole operator after the repair that the refusal names.
"""

from deployment_helpers import Deployment, build_job


def force_reduction(name):
    deployment.set_etcd_machines(name)
    for other_name in deployment.machines.keys() - {name}:
        assert deployment.start_machine(other_name).returncode == 0
    return deployment.start_machine(name, "--force-new-cluster")


def stop_machines():
    for name in ("n3", "n2", "n1"):
        deployment.stop_machine(name)


with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster(120)
    (job_id,) = client.compute_results([build_job()])
    expected_terms = sorted(client.fetch_document("export", job_id, retry_seconds=100)["terms"])
    stop_machines()
    deployment.flip_bits("n1", f'(?s)paulimesh/checkpoints/{job_id}.{{1,40}}?\\{{"..'.encode())
    start = force_reduction("n1")
    assert start.returncode == 2, start
    # A transaction that a stop has interrupted may be in a retired machine's log alone.
    assert "this machine is damaged" in start.stderr or "has later writes" in start.stderr, start

    for _ in range(5):
        stop_machines()
        deployment.set_etcd_machines("n1", "n2", "n3")
        assert deployment.start_cluster(120)
        stop_machines()
        start = force_reduction("n1")
        if "has later writes" not in start.stderr:
            break
    assert start.returncode == 0, start
    assert sorted(client.fetch_document("export", job_id, retry_seconds=100)["terms"]) == expected_terms
