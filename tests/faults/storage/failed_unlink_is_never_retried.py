# Bug 32: fixed
"""If an unlink fails once, a deleted job's file stays on the disk until its worker restarts.

The worker reports the file as gone before it unlinks it, so the leader never repeats its order. strace makes the
workers' unlink calls fail with EIO for 3 s around the deletion of a job.

--control injects no error.
"""

import re
import subprocess
import sys
import time

from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

TIMEOUT_SECONDS = 70

with Cluster() as cluster:
    job_id = cluster.submit_job(build_long_result_job(0))
    assert cluster.wait_for_job(job_id)["state"] == "succeeded"
    time.sleep(2)
    assert cluster.list_holders(f"*-{job_id}-*"), f"precondition: job {job_id} has no file on a worker"
    tracers = [
        subprocess.Popen(
            [
                "strace",
                "-f",
                "-o",
                "/dev/null",
                "-p",
                str(cluster.processes[name]["pid"]),
                "-e",
                "trace=unlink,unlinkat",
                "-e",
                "inject=unlink,unlinkat:error=EIO",
            ],
            stderr=subprocess.PIPE,
            text=True,
        )
        for name in ([] if IS_CONTROL else cluster.list_names("worker"))
    ]
    for tracer in tracers:
        first_line = tracer.stderr.readline()
        assert re.search(r"Process \d+ attached", first_line), f"precondition: strace did not attach: {first_line!r}"
    time.sleep(1)
    assert cluster.run_command("delete", job_id).returncode == 0
    time.sleep(2)
    for tracer in tracers:
        assert tracer.poll() is None, f"precondition: strace exited with code {tracer.returncode}"
        tracer.terminate()
        tracer.communicate()
    wait_until(lambda: not cluster.list_holders(f"*-{job_id}-*"), TIMEOUT_SECONDS, 0.5)
    remaining_files = cluster.list_holders(f"*-{job_id}-*")
print(
    f"FAULT: {TIMEOUT_SECONDS} s after the errors ended, the deleted job still has {remaining_files}"
    if remaining_files
    else "OK: the job's files are deleted"
)
sys.exit(bool(remaining_files))
