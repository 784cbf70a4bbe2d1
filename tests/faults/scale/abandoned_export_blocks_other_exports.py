# Bug 109: fixed
"""An interrupted `export --largest` continues on the leader, and other users' exports fail until it has visited every
term.

The export of an operator with 4.7e8 terms is interrupted with SIGTERM after 3 s. Another user's `export --largest
20000` of an operator with two terms then fails with status 503, although no client is exporting. `--control` omits the
interrupted export.
"""

import json
import subprocess
import sys
import time

from cluster_helpers import BINARY, LocalCluster
from large_operator_job import build_periodic_floquet_job

SMALL_JOB = {
    "qubits": 1,
    "circuit": {"layers": [[{"pauli": "X0", "angle": 0.3}]]},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0"],
    "truncation": {"cutoff": 0},
    "checkpoint": {"keep_operator": True},
}


def main():
    with LocalCluster("--workers", "2", "--threads", "2", "--memory", "1GiB") as cluster:
        token = cluster.issue_token("second_user")
        admin_config_path, user_config_path = cluster.directory / "cluster.json", cluster.directory / "second_user.json"
        user_config_path.write_text(json.dumps({**cluster.config, "token": token}))
        large_id, small_id = cluster.submit_job(build_periodic_floquet_job(8e-6)), cluster.submit_job(SMALL_JOB, token)
        for job_id in (large_id, small_id):
            assert cluster.wait_for_job(job_id, 300)["state"] == "succeeded"
        if "--control" not in sys.argv:
            process = subprocess.Popen(
                [BINARY, "export", large_id, "--largest", "20000", "--cluster", admin_config_path],
                stdout=subprocess.DEVNULL,
            )
            time.sleep(3)
            process.terminate()
            process.wait()
        start_time = time.monotonic()
        export = subprocess.run(
            [BINARY, "export", small_id, "--largest", "20000", "--cluster", user_config_path],
            capture_output=True,
            text=True,
        )
        print(
            f"the second user's export: exit code {export.returncode} after {time.monotonic() - start_time:.0f} "
            f"s; {export.stderr.strip()}"
        )
    return 0 if export.returncode == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
