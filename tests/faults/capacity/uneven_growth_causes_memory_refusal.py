# Bug 1139: fixed, slow
"""Without a fault, 16 workers refuse a job that needs an eighth of their memory.

The observable has a second, small term on other qubits, which the planner's pilot truncates. The planned map therefore
puts its descendants on one or two workers. Every retry plans such a map again, and none uses the random map.
`--control` starts the workers with `--random-hash`. `--workers N` changes their count.
"""

import random
import sys

from capacity_helpers import (
    IS_CONTROL,
    compute_reference,
    describe_result,
    exit_with_verdict,
    start_cluster,
    wait_for_result,
)

WORKER_COUNT = int(sys.argv[sys.argv.index("--workers") + 1]) if "--workers" in sys.argv else 16
MEMORY_MIB = 88


def build_chain_layers(first_qubit, qubit_count, seed):
    generator = random.Random(seed)
    qubits = range(first_qubit, first_qubit + qubit_count)
    layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": generator.uniform(0.1, 0.4)}
            for qubit in qubits[parity:-1:2]
            for letter in "XYZ"
        ]
        for parity in (0, 1)
    ]
    return [*layers, [{"pauli": f"{generator.choice('XZ')}{q}", "angle": generator.uniform(-0.5, 0.5)} for q in qubits]]


first_layers, second_layers = build_chain_layers(0, 10, 1), build_chain_layers(10, 12, 2)
joint_layers = [first + second for first, second in zip(first_layers, second_layers, strict=True)]
job = {
    "qubits": 22,
    "circuit": {"layers": 3 * joint_layers + 2 * first_layers},
    "observable": [{"pauli": "Z5", "coefficient": 1}, {"pauli": "Z16", "coefficient": 1e-4}],
    "initial_states": ["0" * 22],
    "truncation": {"cutoff": 1e-16},
}
reference, peak_mib = compute_reference(job)
print(f"`run` peaks at {peak_mib} MiB; the {WORKER_COUNT} workers have {WORKER_COUNT * MEMORY_MIB} MiB")
with start_cluster(WORKER_COUNT, MEMORY_MIB, *(["--worker-option=--random-hash"] if IS_CONTROL else [])) as cluster:
    result = wait_for_result(cluster, cluster.submit_job(job), 160)
    events = cluster.list_log_events("attempt_started", "attempt_resized")
    print("(event, worker count):", [(event["event"], event["worker_count"]) for event in events])
assert result["state"] in ("succeeded", "refused"), f"precondition: the job ends: {result}"
exit_with_verdict(result["points"] != reference["points"], describe_result(result))
