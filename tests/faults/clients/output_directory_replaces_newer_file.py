# Bug 40: fixed
"""`submit --output-directory` checks the existing files only at its start, and later replaces whatever is there.

While a first command waits for two jobs, (1) one job file is edited and a second command writes its result, and
(2) the user saves another file under the other job's name. The first command then replaces both: the directory holds
the result of the old text, both commands have exited with 0, and the user's file is lost.

Drained workers and SIGSTOP keep the first command from writing before those steps. Only the final files are judged, so
a directory lock is a valid fix: if the second command blocks for LOCK_TIMEOUT_SECONDS, the first is continued, and if
it fails, it is repeated after the first has ended. With --control the first command has ended before those steps.
"""

import json
import signal

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, pause_process, report_verdict, wait_until

LOCK_TIMEOUT_SECONDS = 30
USER_DOCUMENT = {"note": "computed by hand"}

with LocalCluster(worker_count=3) as cluster:
    paths = [
        cluster.write_job("quench.json", build_ising_job(5, (2, 4), 0)),
        cluster.write_job("ramp.json", build_ising_job(6, (2, 4), 0)),
    ]
    result_path, user_path = (cluster.root / "results" / path.name for path in paths)
    cluster.run_on_workers("drain")
    first_process = cluster.start_command("submit", *paths, "--output-directory", "results")
    try:
        for _ in paths:
            first_process.stderr.readline()
        assert len(cluster.run_json_command("jobs")["jobs"]) == len(paths), (
            "the first command has not submitted both jobs"
        )
        if not IS_CONTROL:
            pause_process(first_process.pid)
        assert not result_path.exists()
        assert not user_path.exists(), "a result file exists although all workers are drained"
        cluster.run_on_workers("undrain")
        if IS_CONTROL:
            first_process.wait(timeout=100)
        cluster.write_job("quench.json", build_ising_job(3, (2, 4), 0))
        second_arguments = ("submit", paths[0], "--output-directory", "results", "--priority", 5)
        second_process = cluster.start_command(*second_arguments)
        if not wait_until(lambda: second_process.poll() is not None, LOCK_TIMEOUT_SECONDS):
            first_process.send_signal(signal.SIGCONT)
        second_process.communicate(timeout=100)
        exit_codes = [second_process.returncode]
        if second_process.returncode != 0:
            first_process.send_signal(signal.SIGCONT)
            first_process.wait(timeout=100)
            exit_codes.append(cluster.run_command(*second_arguments).returncode)
        cluster.write_job("results/ramp.json", USER_DOCUMENT)
    finally:
        first_process.send_signal(signal.SIGCONT)
    first_process.communicate(timeout=100)
    step_count = len(json.loads(result_path.read_text())["points"][0]["steps"]) if result_path.exists() else None
    has_user_file = user_path.exists() and json.loads(user_path.read_text()) == USER_DOCUMENT

report_verdict(
    step_count != 3 or not has_user_file,
    f"exit codes {first_process.returncode} and {exit_codes}; quench.json has 3 steps and results/quench.json "
    f"{step_count}; the user's results/ramp.json was {'kept' if has_user_file else 'replaced'}",
)
