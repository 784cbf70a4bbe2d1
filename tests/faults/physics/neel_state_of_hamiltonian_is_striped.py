# Bug 232: fixed
"""`"neel"` of a `hamiltonian` model silently becomes a stripe state at a coefficient of 0, and beside weak diagonals.

Bugs 201 and 180 were fixed for listed `bonds` only. Each case compares the first step's spins of two ladders whose
Hamiltonians differ by 1e-9. A refusal of the frustrated ladder, as with `bonds`, passes. With --control, the rung
coefficient is 1e-12 instead of 0, and the diagonals are omitted. Uses the helpers of tests/faults/physics.
"""

from job_runner import IS_CONTROL, exit_with_verdict, run_job


def compute_spin_pattern(bonds):
    terms = [
        {"pauli": f"{axis}{first} {axis}{second}", "coefficient": coefficient}
        for first, second, coefficient in bonds
        for axis in "XYZ"
    ]
    result = run_job(
        {
            "model": {"type": "hamiltonian", "qubits": 8, "terms": terms, "time_step": 0.01, "steps": 1},
            "initial_states": ["neel"],
            "observable": {"quantity": "spin", "site": "all"},
            "truncation": {"cutoff": 1e-6},
        }
    )
    return result and "".join("0" if point["values"][0][0] > 0 else "1" for point in result["points"])


def list_wide_ladder_bonds(rung_coefficient):
    legs = [(site, site + 1, 1) for site in (0, 1, 2, 4, 5, 6)]
    return legs + [(site, site + 4, rung_coefficient) for site in range(4)]


expected = compute_spin_pattern(list_wide_ladder_bonds(1e-9))
actual = compute_spin_pattern(list_wide_ladder_bonds(1e-12 if IS_CONTROL else 0))
print(f"2x4 ladder: {expected} at the rung coefficient 1e-9, and {actual} at 0")
is_correct = actual == expected

ladder = [(site, site + 1, 1) for site in (0, 2, 4, 6)] + [(site, site + 2, 1) for site in range(6)]
diagonals = [(site, site + 3, 1e-9) for site in (0, 2, 4)] + [(site, site + 1, 1e-9) for site in (1, 3, 5)]
expected = compute_spin_pattern(ladder)
actual = compute_spin_pattern(ladder + ([] if IS_CONTROL else diagonals))
print(f"4x2 ladder: {expected} without diagonals, and {actual} with diagonals of 1e-9")
exit_with_verdict(is_correct and actual in (expected, None))
