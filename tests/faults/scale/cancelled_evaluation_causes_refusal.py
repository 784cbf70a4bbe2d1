# Bug 117: fixed
# Arguments: --quick
"""A cancelled job keeps its worker's processor and memory for minutes, and the next job is refused for memory.

The first job is a 12x12 Hubbard quench of Fermi seas. It is cancelled in its last step, whose evaluation pass has no
cancellation check. The second job fits the worker alone. It waits 170 s for the memory of the cancelled attempt, and is
then refused. `--control` cancels the first job before its last step. A failing run takes about 4 minutes; `--quick`
only checks that the worker's memory is released within 30 s of the cancellation.
"""

import sys
import time

from cluster_helpers import LocalCluster, wait_until

RELEASE_TIMEOUT_SECONDS = 30
# After this gate the states are not Gaussian, so each image of each term is evaluated as a Pauli string, which is slow.
PREPARATION = {"gates": [{"gate": "cz", "qubits": [0, 1]}]}


def build_quench_job(**model_fields):
    return {
        "model": {"type": "hubbard", "size": [12, 12], "interaction": 4, "time_step": 0.1, "steps": 10, **model_fields},
        "observable": {"quantity": "density", "site": [6, 6], "spin": "up"},
        "truncation": {"cutoff": 1e-5},
    }


def get_worker_memory_mib(cluster):
    return cluster.call_api("GET", "/v1/cluster")["workers"][0]["memory_used_bytes"] >> 20


def main():
    is_control = "--control" in sys.argv
    fermi_seas = [{"fermi_sea": {"up": count, "down": count}} for count in range(50, 73, 2)]
    with LocalCluster("--workers", "1", "--threads", "1", "--memory", "300MiB") as cluster:
        first_id = cluster.submit_job(
            build_quench_job(occupations=fermi_seas, output_steps=[10]) | {"prepare": PREPARATION}
        )

        def has_reached_cancel_layer():
            status = cluster.get_status(first_id)
            return status["layer_count"] and status["layer"] >= status["layer_count"] - (25 if is_control else 6)

        assert wait_until(has_reached_cancel_layer, 120), cluster.get_status(first_id)
        time.sleep(0 if is_control else 12)  # The rounds of the last step precede its evaluation.
        cluster.print_status("first job before the cancellation:", first_id)
        assert cluster.call_api("POST", f"/v1/jobs/{first_id}/cancel")["state"] == "cancelled"
        cancel_time = time.monotonic()
        is_released = bool(wait_until(lambda: get_worker_memory_mib(cluster) < 40, RELEASE_TIMEOUT_SECONDS))
        print(
            f"{time.monotonic() - cancel_time:.0f} s after the cancellation the worker uses "
            f"{get_worker_memory_mib(cluster)} MiB"
        )
        if "--quick" in sys.argv:
            return 0 if is_released else 1
        status = cluster.wait_for_job(cluster.submit_job(build_quench_job()), 600)
        print(f"second job after {time.monotonic() - cancel_time:.0f} s: {status['state']}; {status['message']}")
    return 0 if is_released and status["state"] == "succeeded" else 1


if __name__ == "__main__":
    sys.exit(main())
