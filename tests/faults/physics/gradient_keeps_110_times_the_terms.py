# Bug 282: fixed
"""With cutoff 1e-12, the gradient of a shallow circuit peaks at 110 times the terms that it takes with cutoff 0.

The observable covers the register, so the light cone does not confine the backward pass.
With --control the cutoff is 1e-6.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job

QUBIT_COUNT = 12
MAX_TERM_COUNT_RATIO = 4

qubits = range(QUBIT_COUNT)
gates = []
parameters = {}
for level in range(3):
    gates += [{"pauli": f"Z{qubit} Z{(qubit + 1) % QUBIT_COUNT}", "parameter": f"z{level}"} for qubit in qubits]
    gates += [{"pauli": f"Z{qubit}", "parameter": f"z{level}"} for qubit in qubits]
    gates += [{"pauli": f"X{qubit}", "parameter": f"x{level}"} for qubit in qubits]
    parameters |= {f"z{level}": 0.3 + 0.05 * level, f"x{level}": 0.4 + 0.05 * level}
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {"gates": gates},
    "parameters": [parameters],
    "gradient": True,
    "observable": [{"pauli": f"Z{qubit}", "coefficient": 1} for qubit in qubits],
    "initial_states": ["+" * QUBIT_COUNT],
}
exact_term_count, truncated_term_count = (
    run_job(job | {"truncation": {"cutoff": cutoff}})["statistics"]["peak_term_count"]
    for cutoff in (0, 1e-6 if IS_CONTROL else 1e-12)
)
print(f"peak_term_count is {truncated_term_count}, and {exact_term_count} with cutoff 0")
exit_with_verdict(truncated_term_count <= MAX_TERM_COUNT_RATIO * exact_term_count)
