# Bug 118: fixed
"""A restore waits for about a minute, as `running`, for holders whose transfer slots a paused leader occupies.

Users download a long result over slow links when the leader is paused. Its 32 transfers stall and keep all 16 slots of
both holders for 60 s. The links are fast again, and a new leader serves. An extension that has to read its kept
operator from those holders neither advances nor is `paused`, and its message does not name the cause.

--control kills the leader instead, which ends its transfers.
"""

import signal
import sys
import threading
import time

from network_proxy import DataPortProxy
from recovery_cluster import build_ising_job
from storage_cluster import IS_CONTROL, Cluster, build_long_result_job, wait_until

DOWNLOAD_COUNT, PROMISED_SECONDS = 32, 30
with Cluster(memory="1GiB") as cluster:
    holders, spare_worker = cluster.list_names("worker")[:2], cluster.list_names("worker")[2]
    proxies = [DataPortProxy(cluster, name) for name in holders]
    cluster.kill_process(spare_worker)
    assert wait_until(
        lambda: [worker["state"] for worker in cluster.get_cluster_status()["workers"]] == ["up", "up", "down"], 20
    )
    long_id = cluster.submit_job(build_long_result_job(0, repeat=250000))
    kept_id = cluster.submit_job(build_ising_job(4, checkpoint={"keep_operator": True}))
    assert [cluster.wait_for_job(job_id)["state"] for job_id in (long_id, kept_id)] == ["succeeded"] * 2
    leader = cluster.find_leader()
    leader_index = cluster.list_names("coordinator").index(leader)
    for proxy in proxies:
        proxy.bytes_per_second = 100000
    for _ in range(DOWNLOAD_COUNT):
        threading.Thread(
            target=cluster.send_request,
            args=("GET", f"/v1/jobs/{long_id}/result"),
            kwargs={"indices": [leader_index]},
            daemon=True,
        ).start()
    time.sleep(2)
    cluster.send_signal(leader, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    cluster.config["coordinators"].append(cluster.config["coordinators"].pop(leader_index))
    for proxy in proxies:
        proxy.bytes_per_second = None
    cluster.restart_process(spare_worker)
    assert wait_until(
        lambda: cluster.send_request("GET", "/v1/cluster", timeout_seconds=1, indices=[0, 1])[0] == 200, 30
    )
    assert wait_until(lambda: [worker["state"] for worker in cluster.get_cluster_status()["workers"]] == ["up"] * 3, 20)
    for name in holders:
        assert "error" not in cluster.call_api("POST", f"/v1/workers/{name}/drain", {})
    assert "id" in cluster.call_api("POST", f"/v1/jobs/{kept_id}/extend", {"repeat": 5})
    start_time = time.monotonic()
    wait_until(lambda: cluster.get_status(kept_id)["state"] in ("succeeded", "paused"), PROMISED_SECONDS + 5, 0.5)
    status = cluster.get_status(kept_id)
    final_state = cluster.wait_for_job(kept_id, 60)["state"]
assert "no worker is available" not in (status["message"] or ""), (
    "the job paused for another cause than the busy holders"
)
has_fault = status["state"] not in ("succeeded", "paused") or final_state != "succeeded"
print(
    f"{'FAULT' if has_fault else 'OK'}: state {status['state']} with message {status['message']!r} within "
    f"{PROMISED_SECONDS + 5} s; "
    f"{final_state} after {time.monotonic() - start_time:.0f} s"
)
sys.exit(has_fault)
