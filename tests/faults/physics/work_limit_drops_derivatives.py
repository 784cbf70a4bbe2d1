# Bug 245: fixed
"""A gradient job succeeds without the derivatives of some or all states if its first cutoff exceeds `max_work`.

With --control, `max_work` suffices for the first cutoff.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

QUBIT_COUNT = 6
INITIAL_STATES = ["000000", "010101", "++++++"]

gates = [{"pauli": f"X{qubit}", "parameter": "field"} for qubit in range(QUBIT_COUNT)]
gates += [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": 0.3} for qubit in range(QUBIT_COUNT - 1)]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": gates, "repeat": 4},
    "parameters": [{"field": 0.3}],
    "gradient": True,
    "observable": [{"pauli": "Z2", "coefficient": 1}],
    "initial_states": INITIAL_STATES,
}
is_correct = True
for max_work in [1000] if IS_CONTROL else [1, 20, 40, 80]:
    (point,) = run_job(job | {"accuracy": {"tolerance": 1e-9, "max_work": max_work}})["points"]
    print(f"max_work {max_work}: stop_reason {point['stop_reason']}, {len(point['gradients'])} gradients")
    is_correct &= point["stop_reason"] == "max_work"
    is_correct &= len(point["gradients"]) == len(point["gradient_errors"]) == len(INITIAL_STATES)
exit_with_verdict(is_correct)
