"""The bars of term budgets cover a distant correlation after a quench from singlets on the bonds (bug 1682).

The second case has a `max_terms` below 5,000, so it runs only cutoffs.
"""

import numpy as np
import pytest

QUBIT_COUNT = 14
BONDS = [(site, (site + 1) % QUBIT_COUNT) for offset in (0, 1) for site in range(offset, QUBIT_COUNT, 2)]
ANGLES = {"X": 0.1, "Y": 0.1, "Z": 0.2}


def compute_expected_values(repeat):
    """Return <X0 X7> after each repetition, from a state vector."""
    indices = np.arange(2**QUBIT_COUNT)
    state = np.ones(1, complex)
    for _ in range(QUBIT_COUNT // 2):
        state = np.kron(state, np.array([0, 1, -1, 0]) / np.sqrt(2))
    values = []
    for _ in range(repeat):
        for first, second in BONDS:
            signs = 1 - 2 * ((indices >> first ^ indices >> second) & 1)
            for axis, angle in ANGLES.items():
                flipped = state[indices ^ (1 << first | 1 << second)]
                image = {"X": flipped, "Y": -signs * flipped, "Z": signs * state}[axis]
                state = np.cos(angle / 2) * state - 1j * np.sin(angle / 2) * image
        values.append(np.vdot(state, state[indices ^ (1 | 1 << 7)]).real)
    return values


@pytest.mark.parametrize("max_term_count", [1e4, 4900])
def test_bar_covers_a_distant_correlation_after_a_quench_from_singlets(run_job, max_term_count):
    gates = [
        {"pauli": f"{axis}{first} {axis}{second}", "angle": angle}
        for first, second in BONDS
        for axis, angle in ANGLES.items()
    ]
    job = {
        "qubits": QUBIT_COUNT,
        "initial_states": [{"singlets": [list(bond) for bond in BONDS[: QUBIT_COUNT // 2]]}],
        "circuit": {"gates": gates, "repeat": 12},
        "observable": [{"pauli": "X0 X7", "coefficient": 1}],
        "accuracy": {"tolerance": 0.11, "max_terms": max_term_count},
    }
    (point,) = run_job(job)["points"]
    errors = np.abs(np.subtract(point["estimates"][0], compute_expected_values(12)))
    assert np.all(errors <= point["errors"][0]), (
        point["stop_reason"],
        point["cutoff"],
        errors[-1],
        point["errors"][0][-1],
    )
