"""Steps that several fault tests share."""

from cluster_jobs import choose_repeat, compute_reference, distribute_job, make_chain_job


def start_saved_job(cluster, worker_count, **fields):
    """Return a job and its id once it has saved a layer."""
    job = distribute_job(make_chain_job(repeat=choose_repeat(seconds=2), **fields), worker_count)
    job_id = cluster.submit_job(job)
    cluster.wait_for_save(job_id)
    return job, job_id


def kill_all_workers(cluster, job_id):
    """Return the status of the job once it is paused."""
    cluster.kill_processes(*cluster.list_names("worker"))
    return cluster.wait_for_state(job_id, "paused")


def assert_job_recovers(cluster, job, job_id):
    result = cluster.wait_for_result(job_id)
    assert result["points"] == compute_reference(job)["points"]
    assert result["statistics"]["recovery_count"] > 0
