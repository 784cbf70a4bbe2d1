# Bug 33: fixed
"""A follower that wakes from a pause forwards a `cancel` that the client has retried elsewhere, and undoes a later
`resume`.

The job ends as cancelled and loses its saved layer. The proxy only times the pause: it sends SIGSTOP to the
follower after its TLS handshake message, and changes no data. With --control the follower is paused before the command
connects. Unless it is cancelled, the job must be unfinished at the end, since `cancel` does not change an ended job.
"""

import signal
import time

from client_helpers import IS_CONTROL, LocalCluster, TcpProxy, build_ising_job, report_verdict, wait_until

with LocalCluster() as cluster:
    leader_index = cluster.find_leader_index()
    follower_index = (leader_index + 1) % 3
    follower_name, urls = f"coordinator-{follower_index}", cluster.config["coordinators"]

    def pause_follower(is_request, chunk_index, byte_count):
        if not is_request and chunk_index == 0:
            time.sleep(0.2)
            cluster.send_signal(follower_name, signal.SIGSTOP)

    proxy_config = cluster.write_config(
        "proxy.json", [TcpProxy(urls[follower_index], pause_follower).url, urls[leader_index]]
    )
    leader_config = cluster.write_config("leader.json", [urls[leader_index]])
    job = build_ising_job(50_000, (2, 4), 0, checkpoint={"interval_seconds": 1}, resources={"workers": 1})
    job_id = cluster.submit_file(cluster.write_job("job.json", job))
    if IS_CONTROL:
        cluster.send_signal(follower_name, signal.SIGSTOP)
    assert cluster.run_json_command("cancel", job_id, config_path=proxy_config)["state"] == "cancelled"
    cluster.run_json_command("resume", job_id, config_path=leader_config)
    saved_layer = wait_until(
        lambda: cluster.run_json_command("status", job_id, config_path=leader_config)["saved_layer"], 30, 0.3
    )
    cluster.send_signal(follower_name, signal.SIGCONT)
    time.sleep(3)
    state = cluster.run_json_command("status", job_id, config_path=leader_config)["state"]

assert saved_layer, "the resumed job has saved no layer within 30 s"
assert state in ("queued", "running", "paused", "cancelled"), (
    f"the job is {state}, so a replayed `cancel` could not have changed it"
)
report_verdict(
    state == "cancelled",
    f"`cancel` and then `resume` were confirmed, and the job saved layer {saved_layer}; "
    f"after the follower has woken, the job is {state}",
)
