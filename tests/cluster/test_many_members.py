"""An attempt with so many members that its plan is packed, sliced and abbreviated."""

from cluster_jobs import compute_reference, distribute_job, make_chain_job

WORKER_COUNT = 10


def test_wide_job_is_adopted_by_a_new_leader_and_restored(start_cluster):
    cluster = start_cluster(WORKER_COUNT, "--memory", "256MiB")
    job_id = cluster.submit_job(distribute_job(make_chain_job(qubit_count=5, repeat=100_000), WORKER_COUNT))
    cluster.wait_for_save(job_id)
    cluster.kill_processes("worker-3")
    cluster.wait_for_status(job_id, lambda status: status["recovery_count"] == 1)
    cluster.wait_for_save(job_id, after_layer=cluster.get_status(job_id)["layer"])
    cluster.kill_processes(cluster.get_leader())
    status = cluster.wait_for_save(job_id, after_layer=cluster.get_status(job_id)["saved_layer"] + 30)
    assert (status["recovery_count"], len(status["workers"])) == (1, WORKER_COUNT - 1)
    repeat = status["saved_layer"] // 3

    def get_values():
        return cluster.fetch_document(f"/v1/jobs/{job_id}/progress")["points"][0]["values"][0][:repeat]

    cluster.wait_for_status(job_id, lambda _: len(get_values()) == repeat)
    assert get_values() == compute_reference(make_chain_job(qubit_count=5, repeat=repeat))["points"][0]["values"][0]
