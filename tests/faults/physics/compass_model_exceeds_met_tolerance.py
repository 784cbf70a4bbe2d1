# Bug 870: fixed
"""Term budgets meet the tolerance 0.03 for a compass model, with a value that errs by 0.06.

The spin reference fades to 0 within a third of its horizon. The error bar took the faded values for small losses.

With --control the circuit has only the repetitions before that.
"""

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job
from spin_state_vector import compute_exact_values

QUBIT_COUNT, COLUMN_COUNT, TIME_STEP = 16, 4, 0.16
SITES = range(QUBIT_COUNT)

terms = [(f"X{site} X{site + 1}", 1.0) for column in (0, 2, 1) for site in SITES[column::COLUMN_COUNT]]
terms += [(f"Z{site} Z{site + COLUMN_COUNT}", 1.0) for site in SITES[:-COLUMN_COUNT]]
terms += [(f"{axis}{site}", field) for axis, field in (("Y", 0.2), ("Z", 0.5)) for site in SITES]
job = {
    "qubits": QUBIT_COUNT,
    "circuit": {
        "gates": [{"pauli": pauli, "angle": TIME_STEP * value} for pauli, value in terms],
        "repeat": 7 if IS_CONTROL else 25,
    },
    "initial_states": ["0" * QUBIT_COUNT],
    "observable": [{"pauli": f"X{site}", "coefficient": 1 / QUBIT_COUNT} for site in SITES],
    "accuracy": {"tolerance": 0.03, "max_terms": 4e4},
}
exit_with_verdict(check_trusted_values(run_job(job), compute_exact_values(job), min_trusted_count=7))
