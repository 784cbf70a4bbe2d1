# Bug 245: fixed
"""A gradient job succeeds without derivatives if its first cutoff exceeds `max_terms`.

With --control, `max_terms` suffices for the first cutoff.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

QUBIT_COUNT = 8

gates = [{"pauli": f"X{qubit}", "parameter": "field"} for qubit in range(QUBIT_COUNT)]
gates += [{"pauli": f"Z{qubit} Z{qubit + 1}", "angle": 0.6} for qubit in range(QUBIT_COUNT - 1)]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": gates, "repeat": 6},
    "parameters": [{"field": 0.5}],
    "gradient": True,
    "observable": [{"pauli": f"Z{qubit}", "coefficient": 1 + qubit / 100} for qubit in range(QUBIT_COUNT)],
    "initial_states": ["0" * QUBIT_COUNT, "r" * QUBIT_COUNT],
}
exact_gradients = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["gradients"]
is_correct = True
for max_terms in [1000] if IS_CONTROL else [30, 60, 120]:
    result = run_job(job | {"accuracy": {"tolerance": 1e-3, "max_terms": max_terms}})
    (point,) = result["points"]
    print(f"max_terms {max_terms}: cutoff {point['cutoff']}, {point['gradients']} +- {point['gradient_errors']}")
    is_correct &= point["stop_reason"] == "max_terms" and "accuracy.max_terms" in result["warning"]
    is_correct &= len(point["gradients"]) == len(exact_gradients) and all(
        abs(gradient["field"] - exact["field"]) <= error["field"]
        for gradient, error, exact in zip(point["gradients"], point["gradient_errors"], exact_gradients, strict=True)
    )
if not IS_CONTROL:
    # The observable alone exceeds this limit, so the job is invalid input.
    is_correct &= run_job(job | {"accuracy": {"tolerance": 1e-3, "max_terms": 2}}) is None
exit_with_verdict(is_correct)
