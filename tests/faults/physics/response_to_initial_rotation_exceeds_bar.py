# Bug 306: fixed
"""The linear response to a rotation at the start of the circuit meets its tolerance and is up to 18 error bars off.

ry(t) acts on spin 0 at t = 0. That spin then precesses through rzz gates with 100 spins in 0, and Y0 is measured. The
derivative is the sine of the total angle. This is bug 287 with the two layers exchanged. `--control` puts the whole
angle on one bond.
"""

import math

from job_runner import IS_CONTROL, exit_with_verdict, run_job

BATH_SPIN_COUNT = 100

bond_count = 1 if IS_CONTROL else BATH_SPIN_COUNT
is_correct = True
for total_angle, tolerance in ((0.8, 1e-2), (0.3, 1e-3)):
    bonds = [{"pauli": f"Z0 Z{qubit + 1}", "angle": total_angle / bond_count} for qubit in range(bond_count)]
    job = {
        "qubits": BATH_SPIN_COUNT + 1,
        "circuit": {"layers": [[{"pauli": "Y0", "parameter": "t"}], bonds]},
        "observable": [{"pauli": "Y0", "coefficient": 1}],
        "initial_states": ["0" * (BATH_SPIN_COUNT + 1)],
        "parameters": [{"t": 0}],
        "gradient": True,
        "accuracy": {"tolerance": tolerance, "max_terms": 200000},
    }
    (point,) = run_job(job)["points"]
    expected = math.sin(total_angle)
    derivative, error_bar = point["gradients"][0]["t"], point["gradient_errors"][0]["t"]
    print(
        f"tolerance {tolerance}: {derivative:.6f} +- {error_bar:.1e}, expected {expected:.6f}, {point['stop_reason']}"
    )
    is_correct &= abs(derivative - expected) <= error_bar
exit_with_verdict(is_correct)
