# Bug 263: fixed
"""One user's three chunked uploads hold all of a follower's memory for request bodies, so another user gets status 503.

The other user's parallel submissions exceed that user's own share, and must all succeed. With --control the uploads are
closed.
"""

import contextlib
import json
import threading

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict

MEBIBYTE, SENT_MEBIBYTES, JOB_MEBIBYTES, RETRY_SECONDS = 1 << 20, 180, 130, 90


def send_chunk(connection, byte_count):
    connection.send(b"%x\r\n%b\r\n" % (byte_count, b" " * byte_count))


with LocalCluster() as cluster:
    follower_index, is_stopping = (cluster.find_leader_index() + 1) % 3, threading.Event()
    headers = {"Authorization": f"Bearer {cluster.issue_token('alice')}", "Transfer-Encoding": "chunked"}

    def continue_upload(connection):
        with contextlib.closing(connection), contextlib.suppress(OSError):
            while not IS_CONTROL and not is_stopping.wait(0.1):
                send_chunk(connection, 10_000)

    for _ in range(3):
        connection = cluster.open_connection(follower_index)
        with contextlib.suppress(OSError):  # A correct coordinator may refuse the body.
            connection.request("POST", "/v1/jobs", headers=headers)
            for _ in range(SENT_MEBIBYTES):
                send_chunk(connection, MEBIBYTE)
        threading.Thread(target=continue_upload, args=(connection,), daemon=True).start()
    follower_url = cluster.config["coordinators"][follower_index]
    config_path = cluster.write_config("bob.json", [follower_url], cluster.issue_token("bob"))
    path = cluster.write_job("job.json", json.dumps(build_ising_job(1)) + " " * (JOB_MEBIBYTES * MEBIBYTE))
    processes = [
        cluster.start_command("submit", path, "--timeout", RETRY_SECONDS, config_path=config_path) for _ in range(3)
    ]
    errors = [process.communicate()[1] for process in processes]
    is_stopping.set()

exit_codes = [process.returncode for process in processes]
report_verdict(any(exit_codes), f"`submit` exits with {exit_codes}: {errors}")
