# Bug 416: fixed
"""The cosines of many equal small rotations have equal rounding errors in the correction, which exceed the bar.

One excited spin exchanges with each spin of a bath, so the state has one amplitude for each qubit.
"""

import math

from job_runner import check_trusted_values, exit_with_verdict, run_job

REPEAT = 8
is_correct = True
for bath_count, angle in [(24, 0.00026), (24, 0.00023)]:
    amplitudes, exact_values = [1] + [0] * bath_count, []
    cosine, sine = math.cos(angle), -1j * math.sin(angle)
    bath_qubits = range(1, bath_count + 1)
    for _ in range(REPEAT):
        for qubit in bath_qubits:
            center, other = amplitudes[0], amplitudes[qubit]
            amplitudes[0], amplitudes[qubit] = cosine * center + sine * other, cosine * other + sine * center
        exact_values.append(1 - 2 * abs(amplitudes[0]) ** 2)
    gates = [{"pauli": f"{axis}0 {axis}{qubit}", "angle": angle} for qubit in bath_qubits for axis in "XY"]
    job = {
        "qubits": bath_count + 1,
        "circuit": {"gates": gates, "repeat": REPEAT},
        "initial_states": ["1" + "0" * bath_count],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "accuracy": {"tolerance": 1e-5, "max_terms": 20000},
    }
    is_correct &= check_trusted_values(run_job(job), exact_values, min_trusted_count=REPEAT)
exit_with_verdict(is_correct)
