"""Tags and searches, output files, and requests that overlap a change of their job or token."""

import concurrent.futures
import datetime
import json
import resource
import subprocess
from pathlib import Path

import pytest
from api_session import ApiSession
from cluster_jobs import compute_reference, get_binary, make_chain_job
from local_cluster import run_binary, wait_until
from stored_cluster import read_records


def test_jobs_are_found_by_tag_name_and_date(start_cluster):
    cluster = start_cluster(1)
    first = cluster.submit_job(make_chain_job(repeat=1, name="Quench U=4"), "--tag", "paper", "--tag", "U=4 é")
    second = cluster.submit_job(make_chain_job(repeat=1, name="quench U=8"), "--tag", "paper")
    third = cluster.submit_job(make_chain_job(repeat=1))
    cluster.stop_processes()
    cluster.start_processes()

    def find_jobs(*options, **keywords):
        return [status["id"] for status in cluster.run_json_command("jobs", *options, **keywords)["jobs"]]

    assert cluster.get_status(first)["tags"] == ["U=4 é", "paper"]
    assert find_jobs("--tag", "paper") == [second, first]
    assert find_jobs("--tag", "paper", "--limit", 1) == [second]
    assert find_jobs("--tag", "paper", "--tag", "U=4 é") == [first]
    assert find_jobs("--tag", "pap") == []
    assert find_jobs("--name", "QUENCH") == [second, first]
    seconds = (cluster.get_status(first)["submitted_at"] + cluster.get_status(second)["submitted_at"]) / 2
    time = datetime.datetime.fromtimestamp(seconds, datetime.timezone(datetime.timedelta(hours=9)))
    assert find_jobs("--since", time.isoformat()) == [third, second]
    assert find_jobs("--until", time.replace(tzinfo=None), environment={"TZ": "JST-9"}) == [first]
    assert find_jobs("--since", "2020-02-29", "--until", "2999-01-01T00:00Z") == [third, second, first]


@pytest.mark.parametrize("option", ["--since=2027-02-30", "--until=yesterday", "--tag=a,,b", "--tag=\x9b"])
def test_invalid_search_is_rejected(shared_cluster, option):
    assert option[2:].partition("=")[0] in shared_cluster.run_command("jobs", option, exit_code=2).stderr


def test_administrators_name_gets_no_token(shared_cluster):
    assert "reserved" in shared_cluster.run_command("token", "issue", "admin", exit_code=2).stderr


def test_control_characters_reach_no_terminal(shared_cluster):
    job = make_chain_job(repeat=1, name="\u009b31m")
    assert shared_cluster.api.send_request("POST", "/v1/jobs", job).status == 400
    assert shared_cluster.api.send_request("POST", "/v1/tokens", {"user": "\u009b31m"}).status == 400
    output = run_binary("run", "-", input_text=json.dumps(job)).stdout
    assert "\u009b" not in output
    assert json.loads(output)["name"] == job["name"]


def test_waiting_request_fails_once_its_token_is_revoked(start_cluster):
    cluster = start_cluster(1)
    issued = cluster.api.send_request("POST", "/v1/tokens", {"user": "ada"}).body
    session = ApiSession(cluster.config_path, issued["token"])
    job_id = session.send_request("POST", "/v1/jobs", make_chain_job(repeat=100_000)).body["id"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        response = executor.submit(session.send_to_coordinator, 0, "GET", f"/v1/jobs/{job_id}/result?wait=60", None, 90)
        cluster.wait_for_status(job_id, lambda status: status["layer"] > 0)
        cluster.run_command("token", "revoke", issued["id"])
        cluster.run_command("cancel", job_id)
    assert response.result().status == 401


def list_connections(ports):
    """Return the client addresses of the established TCP connections to the local `ports`, accepted or not."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return {row[2] for row in rows if int(row[1].partition(":")[2], 16) in ports and row[3] == "01"}


def test_extension_keeps_a_priority_that_is_set_meanwhile(start_cluster):
    cluster = start_cluster(2, "--coordinator-option=--archive-threshold=1", "--coordinator-option=--worker-timeout=60")
    job_id = cluster.submit_job(make_chain_job(repeat=2, checkpoint={"keep_operator": True}))
    cluster.wait_for_result(job_id)
    wait_until(lambda: not any("/blobs/" in key for key in read_records(cluster)), "the job file is on the workers")
    ports = {int(worker["address"].rpartition(":")[2]) for worker in cluster.get_workers().values()}
    with concurrent.futures.ThreadPoolExecutor() as executor, cluster.pause_processes("worker-0", "worker-1"):
        earlier_connections = list_connections(ports)
        extension = executor.submit(cluster.api.send_once, 0, "POST", f"/v1/jobs/{job_id}/extend", {"repeat": 4}, 90)
        wait_until(
            lambda: list_connections(ports) - earlier_connections or extension.done(),
            "the extension has read the record, and waits for the job file",
        )
        assert cluster.api.send_to_coordinator(0, "POST", f"/v1/jobs/{job_id}/priority", {"priority": 10}).status == 200
    assert extension.result().status == 200
    assert cluster.get_status(job_id)["priority"] == 10


def test_failed_export_keeps_the_existing_file(shared_cluster, tmp_path):
    target, link, job_path = tmp_path / "operator.json", tmp_path / "link.json", tmp_path / "job.json"
    target.write_text("an earlier export")
    target.chmod(0o640)
    link.symlink_to(target)
    job_path.write_text(json.dumps(make_chain_job(repeat=2)))
    shared_cluster.run_command("export", "0123456789abcdef", "--output", link, exit_code=1)
    process = subprocess.run(
        ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", get_binary(), "export", job_path, "--output", link],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100)),
        capture_output=True,
        check=False,
    )
    assert (process.returncode, target.read_text()) == (1, "an earlier export")
    run_binary("export", job_path, "--output", link)
    piped_output = run_binary("export", job_path, "--output", "/dev/stdout").stdout
    assert sorted(json.loads(target.read_text())["terms"]) == sorted(json.loads(piped_output)["terms"])
    assert (link.is_symlink(), target.stat().st_mode & 0o777) == (True, 0o640)
    assert sorted(tmp_path.iterdir()) == [job_path, link, target]


def test_output_directory_recomputes_only_changed_job_files(start_cluster, tmp_path):
    job_directory, result_directory = tmp_path / "jobs", tmp_path / "results"
    job_directory.mkdir()
    for name in "bc":
        (job_directory / f"{name}.json").write_text(json.dumps(make_chain_job(ord(name), repeat=2)))
    cluster = start_cluster(1)
    assert (
        "not a result"
        in cluster.run_command("submit", job_directory, "--output-directory", job_directory, exit_code=2).stderr
    )
    cluster.run_command("submit", job_directory, "--output-directory", result_directory)

    for name in "ac":
        (job_directory / f"{name}.json").write_text(json.dumps(make_chain_job(ord(name), repeat=3)))
    cluster = start_cluster(1)
    cluster.run_command("submit", job_directory, "--output-directory", result_directory)
    assert len(cluster.run_json_command("jobs")["jobs"]) == 2
    for path in job_directory.iterdir():
        result = json.loads((result_directory / path.name).read_text())
        assert result["points"] == compute_reference(json.loads(path.read_text()))["points"]
