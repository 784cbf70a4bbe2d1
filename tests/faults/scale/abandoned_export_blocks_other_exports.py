# Bug 109: fixed
"""An interrupted `export --largest` continues on the leader, and other users' exports fail until it has visited every
term.

The export of the largest 3e6 of 4.7e8 terms is interrupted with SIGTERM, once the coordinators have spent a twentieth
of the processor time of a complete one. Another user's `export --largest 20000` of an operator with two terms waits for
its turn. It must succeed, before the coordinators have spent a further third of that time.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from cluster_helpers import BINARY, LocalCluster, wait_until
from large_operator_job import build_periodic_floquet_job

SMALL_JOB = {
    "qubits": 1,
    "circuit": {"layers": [[{"pauli": "X0", "angle": 0.3}]]},
    "observable": [{"pauli": "Z0", "coefficient": 1}],
    "initial_states": ["0"],
    "truncation": {"cutoff": 0},
    "checkpoint": {"keep_operator": True},
}


def read_coordinator_seconds(cluster):
    """Return the processor time of all coordinators."""
    tick_count = 0
    for name, pid in cluster.pids.items():
        if name.startswith("coordinator"):
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12])
    return tick_count / os.sysconf("SC_CLK_TCK")


def main():
    with LocalCluster("--workers", "2", "--threads", "2", "--memory", "1GiB") as cluster:
        token = cluster.issue_token("second_user")
        admin_config_path, user_config_path = cluster.directory / "cluster.json", cluster.directory / "second_user.json"
        user_config_path.write_text(json.dumps({**cluster.config, "token": token}))
        large_id, small_id = cluster.submit_job(build_periodic_floquet_job(8e-6)), cluster.submit_job(SMALL_JOB, token)
        for job_id in (large_id, small_id):
            status = cluster.wait_for_job(job_id, 300)
            assert status.get("state") == "succeeded", f"precondition: {cluster.describe_job(job_id)}"
        command = [BINARY, "export", large_id, "--largest", "3000000", "--format=npy", "--cluster", admin_config_path]
        start_seconds = read_coordinator_seconds(cluster)
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        complete_seconds = read_coordinator_seconds(cluster) - start_seconds

        interruption_seconds = read_coordinator_seconds(cluster) + complete_seconds / 20
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        assert wait_until(lambda: read_coordinator_seconds(cluster) > interruption_seconds, 120), (
            "the scan has not started"
        )
        assert process.poll() is None, "precondition: the export is in progress"
        process.terminate()
        process.wait()
        start_seconds = read_coordinator_seconds(cluster)
        export = subprocess.run(
            [BINARY, "export", small_id, "--largest", "20000", "--cluster", user_config_path],
            capture_output=True,
            text=True,
        )
        abandoned_seconds = read_coordinator_seconds(cluster) - start_seconds
        print(
            f"the second user's export: exit code {export.returncode} after {abandoned_seconds:.1f} processor seconds, "
            f"against {complete_seconds:.1f} for the complete export; {export.stderr.strip()}"
        )
    return 0 if export.returncode == 0 and abandoned_seconds < complete_seconds / 3 else 1


if __name__ == "__main__":
    sys.exit(main())
