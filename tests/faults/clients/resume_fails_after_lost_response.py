# Bug 432: fixed
"""`resume` exits with 1 and "nothing to resume" if its response is lost and the job succeeds before the retry.

The other commands that change a job or a worker lose a response too. With --control each response is delayed equally,
but delivered.
"""

import json
import threading

from client_helpers import IS_CONTROL, LocalCluster, TcpProxy, build_ising_job, report_verdict, wait_until

errors = []


def fetch_document(path):
    return json.loads(cluster.send_with_retries(leader_index, "GET", path)[1])


def has_status(**expected_fields):
    return expected_fields.items() <= fetch_document(f"/v1/jobs/{job_id}").items()


def wait_for_success():
    assert wait_until(lambda: has_status(state="succeeded"), 120)


def list_workers_in_state(*states):
    return [worker["name"] for worker in fetch_document("/v1/cluster")["workers"] if worker["state"] in states]


def run_with_lost_response(arguments, is_applied, delay_retry=lambda: None):
    """Run a command, and drop the first response for which `is_applied` holds, after `delay_retry` has returned."""
    has_triggered = threading.Event()

    def inspect_data(is_request, _chunk_index, _byte_count):
        if is_request or has_triggered.is_set() or not is_applied():
            return True
        has_triggered.set()
        delay_retry()
        return IS_CONTROL

    proxy = TcpProxy(cluster.config["coordinators"][leader_index], inspect_data)
    # The proxy's checks and `delay_retry` run within the first try, so they count toward --timeout.
    config_path = cluster.write_config("proxy.json", [proxy.url])
    completed = cluster.run_command(*arguments, "--timeout", 120, config_path=config_path)
    print(*arguments, "has_triggered:", has_triggered.is_set())
    if completed.returncode != 0:
        errors.append(f"{arguments}: {completed.stderr}")


def has_answered_resume():
    return "/resume" in str(cluster.send_request(leader_index, "GET", "/metrics")[1])


def finish_paused_job():
    cluster.run_command("undrain", worker_names[0]).check_returncode()
    wait_for_success()


with LocalCluster() as cluster:
    leader_index = cluster.find_leader_index()
    worker_names = [worker["name"] for worker in cluster.run_json_command("workers")["workers"]]
    for name in worker_names:
        run_with_lost_response(("drain", name), lambda name=name: name in list_workers_in_state("draining", "drained"))
    job_id = cluster.submit_file(cluster.write_job("cancelled.json", build_ising_job(1)))
    run_with_lost_response(("priority", job_id, 5), lambda: has_status(priority=5))
    run_with_lost_response(("cancel", job_id), lambda: has_status(state="cancelled"))

    job_id = cluster.submit_file(cluster.write_job("paused.json", build_ising_job(2)))
    run_with_lost_response(("resume", job_id), has_answered_resume, finish_paused_job)
    finish_paused_job()
    assert wait_until(lambda: cluster.send_request(leader_index, "POST", f"/v1/jobs/{job_id}/resume")[0] == 409, 60)
    for name in worker_names[1:]:
        run_with_lost_response(("undrain", name), lambda name=name: name in list_workers_in_state("up"))

    job = build_ising_job(8, resources={"partitions": 1, "partition_capacity": 5})
    job_id = cluster.submit_file(cluster.write_job("refused.json", job))
    assert cluster.run_command("result", job_id, "--wait").returncode == 3
    resume_arguments = ("resume", job_id, "--partition-capacity", 100000)
    run_with_lost_response(resume_arguments, lambda: not has_status(state="refused"), wait_for_success)
    wait_for_success()
    repeated = cluster.run_command(*resume_arguments)
    assert repeated.returncode == 1, repeated
    assert "nothing to resume" in repeated.stderr, repeated

report_verdict(bool(errors), f"{len(errors)} commands failed after a lost response: {errors}")
