# Bug 581: fixed
"""All copies of a refused job's files are destroyed, and `resume` recomputes the same refusal.

The previous result kept the references to the lost files. So `jobs --lost` was empty, but every backup failed, and
`workers` permanently counted a job with missing copies.
"""

import shutil

from deployment_helpers import Deployment, build_job, wait_until

WORKER_NAMES = ("n2", "n3")
REFUSED_EXIT_CODE = 3


def wait_for_refusal(job_id):
    process = client.run_command("result", job_id, "--wait", "--quiet")
    assert process.returncode == REFUSED_EXIT_CODE, process


def list_lost_job_ids():
    return {status["id"] for status in client.fetch_document("jobs", "--lost")["jobs"]}


with Deployment(3, etcd_count=1, memory="200MiB") as deployment:
    deployment.machines["n1"]["roles"] = ["etcd", "coordinator"]
    deployment.write_file()
    assert deployment.start_cluster(120)
    client = deployment.client
    job_id = client.submit_job(build_job(resources={"partition_capacity": 2}))
    wait_for_refusal(job_id)
    expected_terms = sorted(client.fetch_document("export", job_id)["terms"])

    deployment.kill_machines(*WORKER_NAMES)
    for name in WORKER_NAMES:
        deployment.stop_machine(name)
        shutil.rmtree(deployment.get_machine_directory(name) / name)
        deployment.start_machine(name)
    assert wait_until(lambda: list_lost_job_ids() == {job_id}, 120)
    assert client.fetch_document("resume", job_id)
    wait_for_refusal(job_id)
    assert sorted(client.fetch_document("export", job_id)["terms"]) == expected_terms
    assert not list_lost_job_ids()

    process = client.run_command("backup", deployment.directory / "backup")
    print("jobs with missing copies:", client.fetch_document("workers")["under_replicated_job_count"])
    assert process.returncode == 0, process.stderr
    assert wait_until(lambda: client.fetch_document("workers")["under_replicated_job_count"] == 0, 60)
