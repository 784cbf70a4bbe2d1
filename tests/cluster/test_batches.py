"""Commands with several jobs, and batches that overlap other commands."""

import json
import signal
import subprocess

import pytest
from cluster_jobs import compute_reference, get_binary, make_chain_job
from local_cluster import run_binary, wait_until


def start_submission(cluster, *arguments):
    command = [get_binary(), "submit", "--cluster", cluster.config_path, *arguments]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def read_job_id(process):
    return process.stderr.readline().split()[-1]


def test_result_of_an_outdated_text_is_replaced_but_not_that_of_another_file(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_command("drain", "worker-0")
    path, other_path, result_path = (tmp_path / name / "job.json" for name in ("jobs", "other", "results"))
    processes, jobs = [], [make_chain_job(repeat=repeat) for repeat in (1, 2, 3)]
    try:
        for job_path, job in zip((path, path, other_path), jobs, strict=True):
            job_path.parent.mkdir(exist_ok=True)
            job_path.write_text(json.dumps(job))
            processes.append(start_submission(cluster, job_path, "--output-directory", result_path.parent))
            read_job_id(processes[-1])
            processes[-1].send_signal(signal.SIGSTOP)
        cluster.run_command("undrain", "worker-0")
        for process in processes:
            process.send_signal(signal.SIGCONT)
            process.communicate(timeout=300)
    finally:
        for process in processes:
            process.kill()
    assert [process.returncode for process in processes] == [0, 0, 1]
    assert json.loads(result_path.read_text())["points"] == compute_reference(jobs[1])["points"]


def test_file_with_a_request_id_is_no_result(shared_cluster, tmp_path):
    (tmp_path / "results").mkdir()
    (tmp_path / "results/job.json").write_text('{"request_id": "ticket 7"}')
    (tmp_path / "job.json").write_text(json.dumps(make_chain_job(repeat=1)))
    shared_cluster.run_command("submit", tmp_path, "--output-directory", tmp_path / "results", exit_code=2)


def test_repeated_request_gives_the_files_result_after_an_extension(start_cluster):
    cluster = start_cluster(1)
    job = make_chain_job(repeat=2, checkpoint={"keep_operator": True})
    arguments = ("submit", "-", "--wait", "--request-id", "first")
    first = cluster.run_json_command(*arguments, input_text=json.dumps(job))
    cluster.run_command("extend", first["id"], "--repeat", 3)
    for _ in range(2):
        assert cluster.run_json_command(*arguments, input_text=json.dumps(job))["points"] == first["points"]
    assert [status["repeat"] for status in cluster.run_json_command("jobs")["jobs"]] == [2, 3]


def test_wait_and_delete_continue_after_a_deleted_job(start_cluster, tmp_path):
    cluster = start_cluster(1)
    cluster.run_command("drain", "worker-0")
    for repeat in (1, 2, 3):
        (tmp_path / f"{repeat}.json").write_text(json.dumps(make_chain_job(repeat=repeat)))
    with start_submission(cluster, *sorted(tmp_path.glob("*.json")), "--wait") as process:
        try:
            job_ids = [read_job_id(process) for _ in range(3)]
            cluster.run_command("cancel", job_ids[1])
            cluster.run_command("delete", job_ids[1])
            cluster.run_command("undrain", "worker-0")
            output = process.communicate(timeout=300)[0]
        finally:
            process.kill()
    assert (process.returncode, [json.loads(line)["id"] for line in output.splitlines()]) == (1, job_ids[::2])
    assert job_ids[1] in cluster.run_command("delete", *job_ids, exit_code=1).stderr
    assert cluster.run_json_command("jobs")["jobs"] == []


def test_batch_with_a_control_character_submits_nothing(shared_cluster, tmp_path):
    for index, name in enumerate(["valid", "next\u0085line"]):
        (tmp_path / f"{index}.json").write_text(json.dumps(make_chain_job(repeat=1, name=name)))
    shared_cluster.run_command("submit", tmp_path, "--tag", "rejected batch", exit_code=2)
    assert shared_cluster.run_json_command("jobs", "--tag", "rejected batch")["jobs"] == []


def test_issued_token_replaces_no_certificate(shared_cluster, tmp_path):
    (tmp_path / "ca.pem").write_text("another authority")
    shared_cluster.run_command("token", "issue", "alice", "--output", tmp_path, exit_code=2)
    assert (tmp_path / "ca.pem").read_text() == "another authority"


@pytest.mark.parametrize(
    "fields",
    [
        {"circuit": {"qasm_source": "qubit q; rx(1e16) q;"}},
        {"circuit": {"qasm_source": "input float a; qubit q; rx(1e8 * a) q;"}, "parameters": [{"a": 1}, {"a": -1e8}]},
        {
            "circuit": {
                "qasm_source": "qubit q; for int i in [1:10000] { rx(0.1) q; }",
                "repeat": 10000,
                "output_steps": [10000],
            }
        },
    ],
)
def test_job_beyond_a_limit_is_not_submitted(shared_cluster, fields):
    job = {"qubits": 1, "observable": [{"pauli": "Z0", "coefficient": 1}], "initial_states": ["0"], **fields}
    job["truncation"] = {"cutoff": 0}
    run_binary("run", "-", input_text=json.dumps(job), exit_code=2)
    shared_cluster.run_command("submit", "-", input_text=json.dumps(job), exit_code=2)
    assert shared_cluster.api.send_request("POST", "/v1/jobs", job).status == 400


def test_date_may_have_an_offset(shared_cluster):
    assert (
        shared_cluster.run_json_command("jobs", "--since", "2999-01-08Z", "--until", "2999-01-09+09:00")["jobs"] == []
    )


def test_impossible_drain_changes_nothing(start_cluster):
    cluster = start_cluster(2)
    job = make_chain_job(repeat=2, checkpoint={"keep_operator": True})
    cluster.run_command("submit", "-", "--wait", input_text=json.dumps(job))
    wait_until(lambda: cluster.run_json_command("workers")["workers"][1]["file_count"] > 0, "a file on worker-1")
    assert "2 other machines" in cluster.run_command("drain", "worker-1", "--wait", exit_code=2).stderr
    assert [worker["state"] for worker in cluster.run_json_command("workers")["workers"]] == ["up", "up"]


def test_unknown_null_field_is_rejected(shared_cluster):
    assert shared_cluster.api.send_request("POST", "/v1/tokens", {"user": "alice", "role": None}).status == 400
