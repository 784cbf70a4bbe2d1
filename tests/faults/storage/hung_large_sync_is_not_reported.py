# Bug 160: fixed, slow
"""If the sync of a final operator of over 360 MB hangs, the job stays `running` for over 30 s without a cause.

A preloaded library blocks fdatasync of large files until a flag file is deleted. Needs a C compiler and 8 GB of memory.
"""

import subprocess
import sys
import time

from storage_cluster import Cluster, wait_until

QUBIT_COUNT, WORKER_NAME, REACTION_SECONDS = 13, "worker-0", 30
LIBRARY_SOURCE = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && status.st_size > 400000000) {
    close(creat(getenv("HANG_FLAG_PATH"), 0600));
    while (access(getenv("HANG_FLAG_PATH"), F_OK) == 0) usleep(100000);
  }
  return syscall(SYS_fdatasync, descriptor);
}
"""
gates = [
    {"pauli": pauli, "angle": 0.7 + 0.01 * qubit}
    for qubit in range(QUBIT_COUNT - 1)
    for pauli in (f"X{qubit}", f"Z{qubit} Z{qubit + 1}", f"Y{qubit + 1}", f"X{qubit} X{qubit + 1}")
]
job = {
    "qubits": QUBIT_COUNT,
    "initial_states": ["0" * QUBIT_COUNT],
    "circuit": {"gates": gates + gates[::-1] + gates},
    "observable": [{"pauli": "Z6", "coefficient": 1}],
    "truncation": {"cutoff": 0},
    "checkpoint": {"keep_operator": True, "interval_layers": 10**9},
}
with Cluster(worker_count=1, memory="16GiB") as cluster:
    library_path, flag_path = cluster.directory / "hang.so", cluster.directory / "hang-flag"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", library_path, "-"]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    cluster.kill_process(WORKER_NAME)
    cluster.restart_process(WORKER_NAME, ["env", f"LD_PRELOAD={library_path}", f"HANG_FLAG_PATH={flag_path}"])
    job_id = cluster.submit_job(job)
    wait_until(lambda: flag_path.exists() or cluster.get_status(job_id)["state"] == "succeeded", 900, 0.2)
    assert flag_path.exists(), f"precondition: no large file is synced: {cluster.get_status(job_id)}"
    start_time = time.monotonic()
    is_paused = wait_until(lambda: cluster.get_status(job_id)["state"] == "paused", REACTION_SECONDS, 0.5)
    status = cluster.get_status(job_id)
    print(f"after {time.monotonic() - start_time:.0f} s the job is {status['state']}: {status['message']!r}")
    flag_path.unlink()
    if is_paused:
        status = cluster.wait_for_job(job_id, 200)
        assert status["state"] == "succeeded", status

sys.exit(0 if is_paused else 1)
