# Bug 56: fixed
"""One flipped bit in one new file leaves a refused job without its operator.

A job on two workers is refused for `partition_capacity`. One bit of one worker's part of the refused operator is
flipped before the part has a second copy, while the other worker is paused for 1 s. The worker discards the file and
the leader abandons the checkpoint, but still ends the job as `refused`. `export` then gets status 409. With
`keep_operator`, a job that succeeds repeats the save in the same situation. `--control` pauses the worker but flips no
bit.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_helpers import LocalCluster, build_hubbard_job

MAX_TRIAL_COUNT = 5
job = build_hubbard_job(
    50,
    1e-5,
    resources={"workers": 2, "partitions": 16, "partition_capacity": 100000},
    checkpoint={"interval_layers": 100000},
)
with (
    LocalCluster("--workers", "2", "--threads", "1", "--memory", "400MiB") as cluster,
    ThreadPoolExecutor() as executor,
):
    damaged, paused = (process for process in cluster.config["processes"] if process["role"] == "worker")
    directory = Path(damaged["data_directory"], "files")

    def open_partial_file():
        try:
            return next(
                (os.open(path, os.O_RDWR) for path in directory.glob("_partial-*") if path.stat().st_size > 4096), None
            )
        except OSError:
            return None

    # The partial file exists only briefly, so on a loaded machine the poll can miss it.
    for _ in range(MAX_TRIAL_COUNT):
        job_id = cluster.submit_job(job)
        final_status = executor.submit(cluster.wait_for_job, job_id, 30)
        while not (descriptor := open_partial_file()) and not final_status.done():
            time.sleep(0.0002)
        if descriptor:
            break
    assert descriptor, f"precondition: no partial file was seen: {cluster.get_status(job_id)}"
    os.kill(paused["pid"], signal.SIGSTOP)
    if "--control" not in sys.argv:
        os.pwrite(descriptor, bytes([os.pread(descriptor, 1, 1000)[0] ^ 1]), 1000)
    time.sleep(1)
    os.kill(paused["pid"], signal.SIGCONT)
    status = cluster.wait_for_job(job_id, 60)
    print({key: status[key] for key in ("state", "layer", "saved_layer", "recovery_count", "message")})
    print(
        "events:",
        [
            event["event"]
            for event in cluster.list_log_events("checkpoint_committed", "checkpoint_abandoned", "job_finished")
        ],
    )
    assert status["state"] == "refused"
    code, body = cluster.send_with_retries("GET", f"/v1/jobs/{job_id}/operator?largest=3")
    print("FAULT:" if code != 200 else "", "export:", code, body.decode()[:300])
    sys.exit(code != 200)
