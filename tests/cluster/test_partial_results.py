"""The partial results of active jobs."""


def test_progress_of_a_tolerance_job_follows_its_cutoffs(shared_cluster):
    job = {
        "model": {"type": "hubbard", "size": [6, 6], "interaction": 4, "time_step": 0.05, "steps": 20},
        "observable": {"quantity": "spin", "site": [3, 3]},
        "accuracy": {"tolerance": 1e-7},
        "resources": {"workers": 1},
    }
    job_id = shared_cluster.submit_job(job)
    cutoffs = set()

    def has_shown_three_cutoffs(_):
        progress = shared_cluster.fetch_document(f"/v1/jobs/{job_id}/progress")
        (point,) = progress["points"]
        if progress["state"] == "running" and len(point["steps"]) == job["model"]["steps"]:
            cutoffs.add(point["cutoff"])
        return len(cutoffs) == 3

    shared_cluster.wait_for_status(job_id, has_shown_three_cutoffs)
    shared_cluster.run_command("cancel", job_id)
