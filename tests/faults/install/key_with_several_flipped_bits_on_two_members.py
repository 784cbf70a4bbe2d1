# Bug 8: fixed
"""Three bits of a finished job's key flip on two of three members. The next leader must serve its result and operator.

With --control no bit flips.
"""

from deployment_helpers import IS_CONTROL, SETUP_TIMEOUT_SECONDS, Deployment, build_job
from token_helpers import replace_leader

with Deployment() as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    expected_points = client.compute_results([build_job()])
    (job_id,) = expected_points
    for name in () if IS_CONTROL else ("n1", "n2"):
        deployment.flip_bits(name, f"paulimesh/fin(?=ished/{job_id})".encode(), mask=7)
    replace_leader(deployment)
    assert client.list_unreadable_results(expected_points, retry_seconds=SETUP_TIMEOUT_SECONDS) == {}
    assert client.run_command("export", job_id, retry_seconds=SETUP_TIMEOUT_SECONDS).returncode == 0
