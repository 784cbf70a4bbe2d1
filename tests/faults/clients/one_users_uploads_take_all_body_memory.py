# Bug 263: fixed
"""One user's three uploads at 100 kB/s hold all memory for request bodies, so another user's 2 MiB get status 503.

docs/guarantees.md gives one user at most three quarters of each shared room. With --control the uploads are closed.
"""

import contextlib
import json
import threading

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

MEBIBYTE, SENT_MEBIBYTES, RETRY_SECONDS = 1 << 20, 180, 45

with LocalCluster() as cluster:
    leader_index, is_stopping = cluster.find_leader_index(), threading.Event()
    headers = {"Authorization": f"Bearer {cluster.issue_token('alice')}", "Content-Length": str(250 * MEBIBYTE)}

    def continue_upload(connection):
        with contextlib.closing(connection), contextlib.suppress(OSError):
            while not IS_CONTROL and not is_stopping.wait(0.1):
                connection.send(b" " * 10_000)

    for _ in range(3):
        connection = cluster.open_connection(leader_index)
        with contextlib.suppress(OSError):  # A correct coordinator may refuse the body.
            connection.request("POST", "/v1/jobs", headers=headers)
            for _ in range(SENT_MEBIBYTES):
                connection.send(b" " * MEBIBYTE)
        threading.Thread(target=continue_upload, args=(connection,), daemon=True).start()
    path = cluster.write_job("job.json", json.dumps(build_ising_job(1)) + " " * (2 * MEBIBYTE))
    completed = cluster.run_command("submit", path, "--user", "bob", "--timeout", RETRY_SECONDS)
    is_stopping.set()

report_verdict(completed.returncode != 0, f"`submit` exits with {completed.returncode}: {completed.stderr}")
