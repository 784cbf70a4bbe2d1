# Bug 142: fixed
"""`result --wait` exits at the first 502 of a reverse proxy, although the other coordinators are up and the job
succeeds.

Each coordinator is behind its own HTTP proxy, which answers 502 while its coordinator is down. The coordinators are
restarted in turn.

--control makes the proxy close the connection instead.
"""

import http.client
import http.server
import json
import subprocess
import sys
import threading
import time

from recovery_cluster import build_ising_job
from storage_cluster import BINARY, IS_CONTROL, Cluster


def start_proxy(cluster, coordinator_url):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            try:
                connection = http.client.HTTPSConnection(
                    coordinator_url.removeprefix("https://"), context=cluster.tls, timeout=30
                )
                connection.request("GET", self.path, headers={"Authorization": self.headers["Authorization"]})
                response = connection.getresponse()
                status, body = response.status, response.read()
            except (OSError, http.client.HTTPException):
                if IS_CONTROL:
                    return
                status, body = 502, b"<html>502 Bad Gateway</html>"
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *arguments):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


with Cluster() as cluster:
    for name in cluster.list_names("worker"):
        cluster.run_command("drain", name)
    job_id = cluster.submit_job(build_ising_job(2))
    config_file = cluster.directory / "proxied.json"
    config_file.write_text(
        json.dumps(
            {
                "coordinators": [start_proxy(cluster, url) for url in cluster.config["coordinators"]],
                "token": cluster.config["token"],
            }
        )
    )
    client = subprocess.Popen(
        [BINARY, "result", job_id, "--wait", "--cluster", config_file],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    for name in cluster.list_names("coordinator"):
        time.sleep(1.5)
        assert name != cluster.list_names("coordinator")[0] or client.poll() is None, client.communicate()
        cluster.kill_process(name)
        time.sleep(1)
        cluster.restart_process(name)
        cluster.find_leader()
    for name in cluster.list_names("worker"):
        cluster.run_command("undrain", name)
    state = cluster.wait_for_job(job_id)["state"]
    errors = client.communicate(timeout=60)[1]
print(
    f"{'FAULT' if client.returncode else 'OK'}: the job is {state}; `result --wait` has exit code "
    f"{client.returncode} and standard error {errors[-200:]!r}"
)
sys.exit(client.returncode != 0)
