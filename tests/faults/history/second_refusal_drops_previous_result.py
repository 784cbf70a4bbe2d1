# Bug 43: fixed
"""A second refusal deletes the previous result, although the job has neither succeeded nor been deleted.

docs/commands.md says that after `resume`, `result --previous` and `export --previous` give the earlier result and
operator "until the job succeeds again or is deleted". No fault is injected. `--control` cancels the resumed job
instead.
"""

import sys

from cluster_helpers import LocalCluster, build_hubbard_job

IS_CONTROL = "--control" in sys.argv
with LocalCluster("--workers", "2", "--threads", "1", "--memory", "400MiB") as cluster:
    job_id = cluster.submit_job(build_hubbard_job(60, 3e-6, resources={"partitions": 1, "partition_capacity": 1000}))
    path = f"/v1/jobs/{job_id}"
    assert cluster.wait_for_job(job_id, 60)["state"] == "refused"
    first_result = cluster.call_api("GET", path + "/result")
    cluster.call_api("POST", path + "/resume", {"partition_capacity": 10**9 if IS_CONTROL else 10000})
    if IS_CONTROL:
        cluster.call_api("POST", path + "/cancel")
    print("after `resume` the job is", cluster.wait_for_job(job_id, 60)["state"])
    previous_result = cluster.call_api("GET", path + "/result?previous=true")
    print("the previous result is the first one" if previous_result == first_result else f"FAULT: {previous_result}")
    sys.exit(previous_result != first_result)
