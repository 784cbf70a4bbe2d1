# Bug 140: fixed
"""`submit --output-directory` exits, and writes no further result, when one job of its batch is cancelled and deleted.

The other jobs succeed on the cluster, but their files never appear. Repeating the command submits the deleted job
again. The command is stopped with SIGSTOP during `cancel` and `delete`, so that it cannot poll between them.
With --control the job is only cancelled.
"""

import signal
import time

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, pause_process, report_verdict

with LocalCluster() as cluster:
    for steps in (1, 2, 3):
        cluster.write_job(f"jobs/steps_{steps}.json", build_ising_job(steps))
    # The jobs stay queued until the workers are undrained.
    for name in ("worker-0", "worker-1"):
        assert cluster.run_command("drain", name).returncode == 0
    process = cluster.start_command("submit", "jobs", "--output-directory", "results")
    job_ids = [process.stderr.readline().split()[-1] for _ in range(3)]
    pause_process(process.pid)
    try:
        assert cluster.run_command("cancel", job_ids[0]).returncode == 0
        if not IS_CONTROL:
            assert cluster.run_command("delete", job_ids[0]).returncode == 0
    finally:
        process.send_signal(signal.SIGCONT)
    time.sleep(1)
    for name in ("worker-0", "worker-1"):
        assert cluster.run_command("undrain", name).returncode == 0
    states = [cluster.run_json_command("result", job_id, "--wait", "--quiet")["state"] for job_id in job_ids[1:]]
    errors = process.communicate(timeout=60)[1]
    names = sorted(path.name for path in (cluster.root / "results").glob("*.json"))

report_verdict(
    not {"steps_2.json", "steps_3.json"} <= set(names),
    f"the other jobs are {states}; submit exits with {process.returncode} {errors.strip()!r} and has written {names}",
)
