# Bug 46: fixed
"""A cancelled job's status names a `saved_layer` that no longer exists: `resume` recomputes the job from layer 0.

The script passes if the cancelled status has no saved layer, or if the resumed job continues from it.
Control: the job is not cancelled, and its worker is killed instead.
"""

import sys

from deployment_helpers import IS_CONTROL, Deployment, build_job, wait_until

with Deployment(machine_count=3, etcd_count=1) as deployment:
    assert deployment.start_cluster(), "the cluster did not start"
    client = deployment.client
    job_id = client.submit_job(build_job(steps=100_000, cutoff=2e-4, checkpoint={"interval_layers": 5000}))
    assert wait_until(lambda: (client.fetch_document("status", job_id)["saved_layer"] or 0) >= 30_000, 60), (
        "no layer was saved"
    )
    if IS_CONTROL:
        status = client.fetch_document("status", job_id)
        deployment.kill_process(deployment.list_pids(status["workers"][0])["worker"])
        wait_until(lambda: client.fetch_document("status", job_id)["recovery_count"], 20)
    else:
        client.run_command("cancel", job_id)
        status = client.fetch_document("status", job_id)
        assert client.run_command("resume", job_id).returncode == 0
    continued_status = client.fetch_document("status", job_id)
    print(
        f"{status['state']}: saved_layer {status['saved_layer']}; afterwards: layer {continued_status['layer']}, "
        f"saved_layer {continued_status['saved_layer']}"
    )
    sys.exit(0 if (continued_status["saved_layer"] or 0) >= (status["saved_layer"] or 0) else 1)
