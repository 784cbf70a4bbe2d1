# Bug 117: fixed, slow
"""One worker crash during a long evaluation pass turns a job that succeeds into a memory refusal.

The job is a 12x12 Hubbard quench of Fermi seas on two workers. One worker is killed in the evaluation of the last step,
and restarted at once. The other worker's cancelled attempt continues that pass and keeps its memory. The new attempt
waits 170 s for that memory, and the leader then refuses the job. `--control` omits the crash. Both take several
minutes.
"""

import os
import signal
import sys
import time

from cluster_helpers import LocalCluster, wait_until


def main():
    fermi_seas = [{"fermi_sea": {"up": count, "down": count}} for count in range(50, 73, 2)]
    job = {
        "model": {
            "type": "hubbard",
            "size": [12, 12],
            "interaction": 4,
            "time_step": 0.1,
            "steps": 10,
            "occupations": fermi_seas,
            "output_steps": [10],
        },
        # The states are then not Gaussian, so each image of each term is evaluated as a Pauli string, which is slow.
        "prepare": {"gates": [{"gate": "cz", "qubits": [0, 1]}]},
        "observable": {"quantity": "density", "site": [6, 6], "spin": "up"},
        "truncation": {"cutoff": 6e-6},
        "resources": {"workers": 2},
    }
    with LocalCluster("--workers", "2", "--threads", "1", "--memory", "440MiB") as cluster:
        job_id, start_time = cluster.submit_job(job), time.monotonic()

        def has_reached_last_step():
            status = cluster.get_status(job_id)
            return status["layer_count"] and status["layer"] >= status["layer_count"] - 6

        assert wait_until(has_reached_last_step, 120), cluster.get_status(job_id)
        time.sleep(20)  # The rounds of the last step precede its evaluation.
        cluster.print_status("in the last step:", job_id)
        if "--control" not in sys.argv:
            os.kill(cluster.pids["worker-1"], signal.SIGKILL)
            time.sleep(0.2)
            cluster.start_processes()
        previous_summary = None
        while (status := cluster.wait_for_job(job_id, 5))["state"] in ("queued", "running", "paused"):
            assert time.monotonic() < start_time + 3600, status
            if (summary := (status["state"], status["layer"], status["message"])) != previous_summary:
                print(f"{time.monotonic() - start_time:.0f} s: {(previous_summary := summary)}", flush=True)
        print(f"after {time.monotonic() - start_time:.0f} s: {status['state']}; {status['message']}")
    return 0 if status["state"] == "succeeded" else 1


if __name__ == "__main__":
    sys.exit(main())
