# Bug 186: fixed
"""One pair of gates that cancel removes every sweep between them, so a layered job has no checkpoint and no inner step.

The circuit has 60 layers on a chain of 30 qubits. A `t` before it and a `tdg` after it act on a further, idle qubit,
and change no operator. The job asks for a checkpoint after every layer, but `saved_layer` stays null until its end,
so a crash repeats all of it. It also peaks at 1.5 times the terms, so a `partition_capacity` that suffices without the
pair refuses it, at layer 0 and without any progress to resume from. 34befef passes. `--control` omits the `tdg`.
Imports cluster_helpers of tests/faults.
"""

import json
import random
import sys

from cluster_helpers import LocalCluster, run_locally, wait_until

CHAIN_LENGTH, STEP_COUNT = 30, 30


def build_job(has_inverse_gate, cutoff, **fields):
    generator = random.Random(1)
    layers = [[{"gate": "t", "qubits": [CHAIN_LENGTH]}]]
    for _ in range(STEP_COUNT):
        sites = range(CHAIN_LENGTH)
        layers.append([{"pauli": f"X{site}", "angle": generator.uniform(0.2, 0.7)} for site in sites])
        layers.append([{"pauli": f"Z{site} Z{site + 1}", "angle": generator.uniform(0.2, 0.7)} for site in sites[:-1]])
    layers.append([{"gate": "tdg", "qubits": [CHAIN_LENGTH]}] if has_inverse_gate else [])
    return {
        "qubits": CHAIN_LENGTH + 1,
        "circuit": {"layers": layers},
        "observable": [{"pauli": "Z15", "coefficient": 1}],
        "initial_states": ["0" * (CHAIN_LENGTH + 1)],
        "truncation": {"cutoff": cutoff},
        **fields,
    }


def fits_capacity(has_inverse_gate):
    reference = json.loads(run_locally(build_job(False, 1e-3), "--threads", "1")[3])
    resources = {"partitions": 1, "partition_capacity": int(1.3 * reference["statistics"]["peak_term_count"])}
    result = json.loads(run_locally(build_job(has_inverse_gate, 1e-3, resources=resources), "--threads", "1")[3])
    print(f"{resources}: {result['state']} {result.get('error', {}).get('message', '')}")
    return result["state"] == "succeeded"


def saves_inner_layer(has_inverse_gate):
    job = build_job(has_inverse_gate, 2e-4, checkpoint={"interval_layers": 1})
    saved_layers = set()
    with LocalCluster("--workers", "2", "--threads", "1", "--memory", "1GiB") as cluster:
        job_id = cluster.submit_job(job)

        def record_status():
            status = cluster.get_status(job_id)
            saved_layers.add(status.get("saved_layer"))
            return status.get("state") not in (None, "queued", "running")

        wait_until(record_status, 50, 0.02)
        cluster.print_status("final status", job_id)
    inner_layers = sorted(saved_layers - {None, 0, len(job["circuit"]["layers"])})
    print(f"saved layers before the last one: {inner_layers}")
    return bool(inner_layers)


def main():
    has_inverse_gate = "--control" not in sys.argv
    return 0 if all([fits_capacity(has_inverse_gate), saves_inner_layer(has_inverse_gate)]) else 1


if __name__ == "__main__":
    sys.exit(main())
