# Bug 333: fixed
"""Values of a ring-exchange quench meet their tolerance and are up to 4.7 bars, or 2 tolerances, off.

With --control, the same gates form one repetition, so the paths of the unseen error reach all of them.
"""

import collections
import math

from job_runner import IS_CONTROL, check_trusted_values, exit_with_verdict, run_job

SIGNS = {"XXXX": 1, "XXYY": 1, "XYXY": 1, "XYYX": -1, "YXXY": -1, "YXYX": 1, "YYXX": 1, "YYYY": 1}


def build_problem(row_count, column_count, angle, repeat, sites):
    """Return the job for exp(-i angle (S+ S- S- S+ + h.c.)) on each plaquette, and its values from a state vector."""
    corners = [row * column_count + column for row in range(row_count - 1) for column in range(column_count - 1)]
    plaquettes = [(site, site + 1, site + column_count, site + column_count + 1) for site in corners]
    bits = [(row + column) % 2 for row in range(row_count) for column in range(column_count)]
    gates = [
        {
            "pauli": " ".join(f"{letter}{site}" for letter, site in zip(letters, plaquette, strict=True)),
            "angle": sign * angle / 4,
        }
        for plaquette in plaquettes
        for letters, sign in SIGNS.items()
    ]
    job = {
        "qubits": len(bits),
        "circuit": {"gates": gates, "repeat": repeat},
        "observable": [{"pauli": " ".join(f"Z{site}" for site in sites), "coefficient": 1}],
        "initial_states": ["".join(map(str, bits))],
    }
    amplitudes, values = {sum(bit << site for site, bit in enumerate(bits)): 1}, []
    for _ in range(repeat):
        for first, second, third, fourth in plaquettes:
            patterns = (1 << first | 1 << fourth, 1 << second | 1 << third)
            rotated = collections.defaultdict(complex)
            for index, amplitude in amplitudes.items():
                if index & sum(patterns) in patterns:
                    rotated[index ^ sum(patterns)] -= 1j * math.sin(angle) * amplitude
                    amplitude *= math.cos(angle)
                rotated[index] += amplitude
            amplitudes = rotated
        mask = sum(1 << site for site in sites)
        values.append(sum(abs(value) ** 2 * (-1) ** (index & mask).bit_count() for index, value in amplitudes.items()))
    return job, values


is_correct = True
for arguments, tolerance in [
    ((4, 4, 0.0037, 40, [5]), 0.03),
    ((4, 4, 0.003, 60, [1, 14]), 0.01),
]:
    job, exact_values = build_problem(*arguments)
    if IS_CONTROL:
        job["circuit"] = {"gates": job["circuit"]["gates"] * job["circuit"]["repeat"]}
        exact_values = exact_values[-1:]
    result = run_job(job | {"accuracy": {"tolerance": tolerance, "max_terms": 5000}})
    is_correct &= check_trusted_values(result, exact_values)
exit_with_verdict(is_correct)
