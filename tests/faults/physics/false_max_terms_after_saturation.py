# Bug 246: fixed
"""A tolerance job stops with `max_terms`, although its term count has saturated below that limit.

Only 4 of the 12 qubits are coupled, so the operator has at most 255 terms, and `max_terms` is 256.
With --control it is 100,000.
"""

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

QUBIT_COUNT = 12
REPETITION_COUNT = 20

gates = [{"pauli": f"X{qubit}", "parameter": "field"} for qubit in range(QUBIT_COUNT)]
gates += [{"pauli": f"Z{qubit}", "angle": 0.3} for qubit in range(QUBIT_COUNT)]
gates += [{"pauli": f"Z{qubit} Z{qubit + 1}", "parameter": "coupling"} for qubit in range(3)]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": gates, "repeat": REPETITION_COUNT},
    "parameters": [{"field": 0.3, "coupling": 0.3}],
    "observable": [{"pauli": "Z2", "coefficient": 1}],
    "initial_states": ["0" * QUBIT_COUNT, "+" * QUBIT_COUNT],
}
exact_values = run_job(job | {"truncation": {"cutoff": 0}})["points"][0]["values"][0]
job["accuracy"] = {"tolerance": 0.01, "max_terms": 100000 if IS_CONTROL else 256}
results = [run_job(job | {"gradient": has_gradient}) for has_gradient in (False, True)]
verdicts = [check_trusted_values(result, exact_values, min_trusted_count=REPETITION_COUNT) for result in results]
exit_with_verdict(all(verdicts) and all(result["points"][0]["stop_reason"] == "tolerance" for result in results))
