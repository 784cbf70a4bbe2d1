"""The export of a kept operator from the files of several workers."""

import json

from local_cluster import run_binary


def test_conserved_terms_are_exported_once(start_cluster):
    model = {"type": "hubbard", "size": [4, 4], "boundary": "periodic", "interaction": 4, "time_step": 0.05, "steps": 3}
    job = {"model": model, "observable": {"quantity": "energy"}, "truncation": {"cutoff": 1e-4}}
    job |= {"resources": {"workers": 2}, "checkpoint": {"keep_operator": True}}
    cluster = start_cluster(2)
    job_id = cluster.submit_job(job)
    cluster.wait_for_result(job_id)
    expected_terms = json.loads(run_binary("export", "-", "--quiet", input_text=json.dumps(job)).stdout)["terms"]
    assert sorted(cluster.run_json_command("export", job_id)["terms"]) == sorted(expected_terms)
