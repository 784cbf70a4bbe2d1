# Bug 530: fixed
"""Two of four workers lose power together. A copy went to the next worker by name, so they held both copies of a file.

Without `failure_domain` the two are consecutive. With it they are opposite in the order of names, which is where copies
go by default. A saved layer, a kept operator, a long result and an archived result must remain.
"""

from deployment_helpers import Deployment, wait_until
from result_jobs import build_result_job

WORKER_NAMES = ("n2", "n3", "n4", "n5")
TIMEOUT_SECONDS = 60


def list_file_names(deployment, names):
    return {path.name for name in names for path in deployment.get_machine_directory(name).glob(f"{name}/files/[!_]*")}


def check_rack_loss(deployment, rack_names, has_domains):
    client = deployment.client

    def get_saved_layer():
        return client.fetch_document("status", running_id)["saved_layer"] or 0

    def get_single_domain_job_count():
        return client.fetch_document("workers")["single_domain_job_count"]

    jobs = [build_result_job(repeat=5, seed=seed, checkpoint={"keep_operator": True}) for seed in range(8)]
    expected_points = client.compute_results([*jobs, build_result_job(repeat=4000)])
    assert wait_until(
        lambda: sum("-result-" in name for name in list_file_names(deployment, WORKER_NAMES)) >= len(expected_points),
        TIMEOUT_SECONDS,
    ), "the results are not archived"
    running_job = build_result_job(repeat=1_000_000, state_count=1, resources={"workers": 4})
    running_id = client.submit_job(running_job | {"checkpoint": {"interval_seconds": 0.5}})
    assert wait_until(get_saved_layer, TIMEOUT_SECONDS)

    deployment.kill_machines(*rack_names)
    assert wait_until(lambda: list((client.get_worker_states() or {}).values()).count("down") == 2, TIMEOUT_SECONDS)
    saved_layer = get_saved_layer()
    assert wait_until(lambda: get_saved_layer() > saved_layer, TIMEOUT_SECONDS), f"no save without {rack_names}"
    assert client.list_unreadable_results(expected_points) == {}
    for job_id in list(expected_points)[: len(jobs)]:
        assert client.fetch_document("export", job_id)["terms"]
    if not has_domains:
        return

    client.run_command("cancel", running_id)
    late_points = client.compute_results([build_result_job(repeat=4000, seed=9)])
    assert wait_until(lambda: (get_single_domain_job_count() or 0) > len(expected_points), TIMEOUT_SECONDS)
    for name in rack_names:
        deployment.start_machine(name)
    assert wait_until(lambda: get_single_domain_job_count() == 0, TIMEOUT_SECONDS)
    assert any(f"{next(iter(late_points))}-result-" in name for name in list_file_names(deployment, rack_names))


for rack_names, has_domains in ((("n2", "n3"), False), (("n2", "n4"), True)):
    with Deployment(5, etcd_count=1, memory="200MiB", coordinator_options=["--archive-threshold=1"]) as deployment:
        deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
        for name in WORKER_NAMES if has_domains else ():
            deployment.machines[name]["failure_domain"] = "rack1" if name in rack_names else "rack2"
        deployment.write_file()
        assert deployment.start_cluster(120)
        check_rack_loss(deployment, rack_names, has_domains)
