# Bug 155: fixed
"""Seven exports that are read slowly keep all export slots, so another user's small export gets status 503.

Two users read 100 kB/s of each export. With --control they read at full speed.
"""

import contextlib
import threading
import time

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

READ_BYTES, READ_INTERVAL_SECONDS = 10_000, 0 if IS_CONTROL else 0.1

with LocalCluster() as cluster:
    leader_index, is_stopping = cluster.find_leader_index(), threading.Event()
    tokens = {"admin": cluster.config["token"]} | {user: cluster.issue_token(user) for user in ("alice", "bob")}

    def compute_operator(user, job):
        path = cluster.write_job("job.json", job | {"checkpoint": {"keep_operator": True}})
        result = cluster.run_json_command("submit", path, "--user", user, "--wait", "--quiet")
        return f"/v1/jobs/{result['id']}/operator", result["statistics"]["peak_term_count"]

    def read_export(connection, response):
        with contextlib.closing(connection):
            while not is_stopping.is_set() and response.read(READ_BYTES):
                time.sleep(READ_INTERVAL_SECONDS)

    large_path, term_count = compute_operator("alice", build_ising_job(10, size=(2, 5), cutoff=0))
    assert term_count > 250_000, f"precondition: an export of {term_count} terms may fit the socket buffers"
    small_path, _ = compute_operator("bob", build_ising_job(1))
    threads = []
    for user in ["alice"] * 4 + ["admin"] * 3:
        connection = cluster.open_connection(leader_index)
        connection.request("GET", large_path, headers={"Authorization": f"Bearer {tokens[user]}"})
        response = connection.getresponse()
        assert response.status == 200, f"precondition: {user}'s export gets {response.read()}"
        threads.append(threading.Thread(target=read_export, args=(connection, response), daemon=True))
        threads[-1].start()
    status, body = cluster.send_request(leader_index, "GET", small_path, token=tokens["bob"], timeout_seconds=45)
    is_stopping.set()
    for thread in threads:
        thread.join()

report_verdict(status != 200, f"the small export gets status {status}: {body[:200].decode()}")
