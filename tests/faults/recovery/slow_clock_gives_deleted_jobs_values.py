# Bug 36: fixed
"""With a leader whose wall clock is behind, a job that reuses a deleted job's request id succeeds with the deleted
job's values.

A coordinator whose clock is 5 minutes behind becomes the leader. The user submits a job, reads its result, deletes
it, and submits an edited job file under the same request id. No process fails after the change of leader. Both jobs get
the same revision number, so the worker computes the deleted job's cached text. Needs the package libfaketime.

With --ahead, an earlier leader's clock was an hour ahead, and all clocks are correct when the jobs are submitted.

--control gives every leader a correct clock.
"""

import json
import sys

from recovery_cluster import build_clock_prefix, build_ising_job, replace_leader
from storage_cluster import IS_CONTROL, Cluster, run_locally

ROUND_COUNT = 6
IS_AHEAD = "--ahead" in sys.argv
jobs = [build_ising_job(4, field=0.5 + 0.25 * index) for index in range(ROUND_COUNT)]
expected_points = [run_locally(job)["points"] for job in jobs]
wrong_count = 0
with Cluster() as cluster:
    if IS_AHEAD:
        replace_leader(cluster, build_clock_prefix(0 if IS_CONTROL else 3600))
    assert cluster.wait_for_job(cluster.submit_job(build_ising_job(2)))["state"] == "succeeded"
    replace_leader(cluster, build_clock_prefix(0 if IS_CONTROL or IS_AHEAD else -300))
    job_file = cluster.directory / "job.json"
    for index, job in enumerate(jobs):
        job_file.write_text(json.dumps(job))
        submission = cluster.run_command("submit", job_file, "--request-id", "quench")
        assert submission.returncode == 0, submission.stderr
        job_id = submission.stdout.strip()
        process = cluster.run_command("result", job_id, "--wait")
        result = json.loads(process.stdout)
        source_index = expected_points.index(result["points"]) if result["points"] in expected_points else None
        wrong_count += source_index != index
        print(
            f"job {index}: exit code {process.returncode}, {result['state']}, last value "
            f"{result['points'][0]['values'][0][-1]:.6f}, "
            f"expected {expected_points[index][0]['values'][0][-1]:.6f}; the points are those of job {source_index}"
        )
        assert cluster.run_command("delete", job_id).returncode == 0
print(f"{'FAULT' if wrong_count else 'OK'}: {wrong_count} of {ROUND_COUNT} jobs differ from `paulimesh run`")
sys.exit(wrong_count > 0)
