# Bug 141: fixed
"""`delete A B C` exits with 1 and keeps B and C if the response to the deletion of A is lost.

The client retries the request, gets 404 for the job that it has just deleted, and stops with "there is no job". The
same command then fails again at A. With --control the proxy loses no response.
"""

from client_helpers import IS_CONTROL, LocalCluster, TcpProxy, build_ising_job, report_verdict

with LocalCluster() as cluster:
    urls = cluster.config["coordinators"]
    job_ids = [
        cluster.run_json_command("submit", cluster.write_job("job.json", build_ising_job(steps)), "--wait", "--quiet")[
            "id"
        ]
        for steps in (1, 2, 3)
    ]
    lost_chunks = []

    def drop_response_after_deletion(is_request, chunk_index, byte_count):
        if IS_CONTROL or is_request or lost_chunks or chunk_index == 0:
            return True
        if cluster.send_with_retries(1, "GET", f"/v1/jobs/{job_ids[0]}")[0] != 404:
            return True
        lost_chunks.append(chunk_index)
        return False

    config_path = cluster.write_config("proxy.json", [TcpProxy(urls[0], drop_response_after_deletion).url, *urls[1:]])
    completed = cluster.run_command("delete", *job_ids, config_path=config_path)
    remaining_count = len(cluster.run_json_command("jobs")["jobs"])

assert IS_CONTROL or lost_chunks, (
    f"the proxy has dropped no response; delete exits with {completed.returncode} {completed.stderr!r}"
)
report_verdict(
    completed.returncode != 0 or remaining_count > 0,
    f"{len(lost_chunks)} responses lost; delete exits with {completed.returncode} {completed.stderr.strip()!r}, "
    f"and {remaining_count} of 3 jobs remain",
)
