# Bug 155: fixed
"""Three uploads that hardly advance keep the memory for request bodies, so another user's 2 MiB get status 503.

With --control their clients close the connections.
"""

import contextlib
import json
import threading

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

MEBIBYTE, SENT_MEBIBYTES, RETRY_SECONDS = 1 << 20, 200, 40

with LocalCluster() as cluster:
    leader_index, is_stopping = cluster.find_leader_index(), threading.Event()

    def continue_upload(connection):
        with contextlib.closing(connection), contextlib.suppress(OSError):
            while not IS_CONTROL and not is_stopping.wait(1):
                connection.send(b" ")

    threads = []
    for user in ("alice", "carol", "dave"):  # One user's share cannot fill the memory.
        headers = {"Authorization": f"Bearer {cluster.issue_token(user)}", "Content-Length": str(250 * MEBIBYTE)}
        connection = cluster.open_connection(leader_index)
        connection.request("POST", "/v1/jobs", headers=headers)
        for _ in range(SENT_MEBIBYTES):
            connection.send(b" " * MEBIBYTE)
        threads.append(threading.Thread(target=continue_upload, args=(connection,), daemon=True))
        threads[-1].start()
    path = cluster.write_job("job.json", json.dumps(build_ising_job(1)) + " " * (2 * MEBIBYTE))
    completed = cluster.run_command("submit", path, "--user", "bob", "--timeout", RETRY_SECONDS)
    is_stopping.set()
    for thread in threads:
        thread.join()

report_verdict(completed.returncode != 0, f"`submit` exits with {completed.returncode}: {completed.stderr}")
