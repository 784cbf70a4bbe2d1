# Bug 143: fixed
"""`drain NAME --wait` exits with "worker is down" when the leader changes, although the worker is up and still
draining.

A new leader lists every worker as down until it has registered again, and the command gives up at the first such
listing. The upgrade procedure restarts leaders, and its next line stops the machine that is not drained. Here the only
copy targets are paused briefly so that the drain is still in progress when the leader is killed, five times.

With --control, the leader is not killed.
"""

import concurrent.futures
import os
import signal
import sys
import time

from deployment_helpers import IS_CONTROL, Deployment, build_job

with Deployment(machine_count=4) as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    client.compute_results([build_job(seed, resources={"workers": 4}) for seed in range(3)])
    paused_pids = [deployment.list_pids(name)["worker"] for name in ("n1", "n2")]
    for pid in paused_pids:
        os.kill(pid, signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        drain = executor.submit(client.run_command, "drain", "n4", "--wait", timeout_seconds=60)
        time.sleep(5)
        kill_count = 0
        for _ in range(0 if IS_CONTROL else 5):
            for name in ("n1", "n2", "n3"):
                if deployment.send_request(name, "GET", "/v1/health")[1].get("is_leader"):
                    kill_count += (client.get_worker_states() or {}).get("n4") == "draining" and not drain.done()
                    deployment.kill_process(deployment.list_pids(name)["coordinator"])
            time.sleep(6)
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
        process = drain.result()
    assert IS_CONTROL or kill_count > 0, (
        f"precondition: no leader was killed during the drain, which exited with code {process.returncode}: "
        f"{process.stderr}"
    )
    print(
        f"leaders killed during the drain: {kill_count}; drain --wait: exit code {process.returncode}; "
        f"{process.stderr.strip()}"
    )
sys.exit(1 if process.returncode != 0 else 0)
