"""`submit --output-directory` beside the results of releases before 0.4.0."""

import json

from cluster_jobs import make_chain_job


def test_result_without_digests_is_replaced_only_for_its_own_text(shared_cluster, tmp_path):
    path, other_path, result_path = (tmp_path / name / "job.json" for name in ("jobs", "other", "results"))
    for job_path, repeat in ((path, 1), (other_path, 2)):
        job_path.parent.mkdir()
        job_path.write_text(json.dumps(make_chain_job(repeat=repeat)))
    options = ("--output-directory", result_path.parent)
    shared_cluster.run_command("submit", path, *options)
    result = {key: value for key, value in json.loads(result_path.read_text()).items() if not key.endswith("_digest")}
    result_path.write_text(json.dumps(result))

    shared_cluster.run_command("submit", other_path, *options, exit_code=2)
    shared_cluster.run_command("submit", path, *options)
    assert json.loads(result_path.read_text()) == result
    shared_cluster.run_command("submit", path, *options, "--request-id", "recomputed")
    assert "job_text_digest" in json.loads(result_path.read_text())
