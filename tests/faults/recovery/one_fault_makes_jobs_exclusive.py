# Bug 390: fixed
"""One fault that crashes all workers counts twice for jobs that share them, so each then needs workers to itself.

Three jobs run on the same three workers. All workers are aborted together, and restart 0.5 s apart. No job may then be
discarded for another one. `--control` kills the workers instead, which leaves no crash record.
"""

import resource
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "capacity"))
from capacity_helpers import build_chain_job, exit_with_verdict
from storage_cluster import IS_CONTROL, Cluster, is_process_alive, wait_until

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
with Cluster(worker_count=3) as cluster:
    names = cluster.list_names("worker")
    for name in names:
        cluster.kill_process(name)
    cluster.start_processes("--threads", "6", "--memory", "1GiB")
    fields = {"checkpoint": {"interval_layers": 1_000_000}, "resources": {"workers": 1}}
    job_ids = [
        cluster.submit_job(build_chain_job(7, 20_000 + index, [1e-9, 1e-8, 1e-7], **fields)) for index in range(3)
    ]
    time.sleep(15)
    print("before:", [(status["state"], status["workers"]) for status in map(cluster.get_status, job_ids)])
    incarnations = {name: cluster.get_worker_status(name)["incarnation"] for name in names}
    for name in names:
        cluster.send_signal(name, signal.SIGKILL if IS_CONTROL else signal.SIGABRT)
    assert wait_until(lambda: not any(is_process_alive(cluster.processes[name]["pid"]) for name in names), 60)
    for name in names:
        cluster.restart_process(name)
        assert wait_until(lambda name=name: cluster.get_worker_status(name)["incarnation"] != incarnations[name], 60)
        time.sleep(0.5)
    for _ in range(4):
        time.sleep(3)
        print(
            "after:", [(s["state"], s["workers"], s["layer"], s["message"]) for s in map(cluster.get_status, job_ids)]
        )
    print([event["jobs"] for event in cluster.list_log_events("coordinator", "worker_crashed")])
    discard_count = sum(
        path.read_text().count("may have crashed workers") for path in cluster.directory.glob("logs/coordinator*")
    )
exit_with_verdict(discard_count > 0, f"{discard_count} runs were discarded for a suspected job after one fault")
