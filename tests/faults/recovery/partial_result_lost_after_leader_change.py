# Bug 45: fixed
"""After a change of leader, `result --partial` of a paused job no longer shows the repetitions that were completed.

The job is paused because the workers, and so all holders of its saved layer, are down. The first leader shows the
completed repetitions. The next leader shows none, although the manual promises them for exactly this state.

--control leaves out the change of leader.
"""

import json
import sys
import time

from recovery_cluster import build_ising_job, replace_leader
from storage_cluster import IS_CONTROL, Cluster, wait_until

STEP_COUNT = 60


def count_completed_repetitions(cluster, job_id):
    process = cluster.run_command("result", job_id, "--partial")
    points = json.loads(process.stdout).get("points") or [{}]
    return sum(value is not None for value in (points[0].get("values") or [[]])[0])


with Cluster(worker_count=4) as cluster:
    job_id = cluster.submit_job(
        build_ising_job(
            STEP_COUNT, cutoff=1e-5, size=(4, 4), checkpoint={"interval_layers": 4}, resources={"workers": 1}
        )
    )
    assert wait_until(lambda: (cluster.get_status(job_id)["saved_layer"] or 0) >= 12, 30)
    for name in cluster.list_names("worker"):
        cluster.kill_process(name)
    assert wait_until(lambda: cluster.get_status(job_id)["state"] == "paused", 30)
    first_count = count_completed_repetitions(cluster, job_id)
    if not IS_CONTROL:
        replace_leader(cluster)
    time.sleep(6)
    status = cluster.get_status(job_id)
    second_count = count_completed_repetitions(cluster, job_id)
saved_count = status["saved_layer"] * STEP_COUNT // status["layer_count"]
has_fault = second_count < min(first_count, saved_count)
print(
    f"{'FAULT' if has_fault else 'OK'}: the job is {status['state']} with saved_layer {status['saved_layer']} "
    f"({saved_count} repetitions); "
    f"`result --partial` showed {first_count} repetitions and now shows {second_count}"
)
sys.exit(has_fault)
