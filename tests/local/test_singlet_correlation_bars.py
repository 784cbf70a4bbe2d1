"""The bars of term budgets cover correlations after a quench of an XXZ ring (bugs 1682 and 1684).

A `max_terms` below 5,000 runs only cutoffs.
"""

import numpy as np
import pytest


def apply_pauli_pair(state, axis, first, second):
    indices = np.arange(len(state))
    signs = 1 - 2 * ((indices >> first ^ indices >> second) & 1)
    flipped = state[indices ^ (1 << first | 1 << second)]
    return {"X": flipped, "Y": -signs * flipped, "Z": signs * state}[axis]


@pytest.mark.large
@pytest.mark.parametrize("max_term_count", [1e4, 4900])
@pytest.mark.parametrize(
    ("has_singlets", "qubit_count", "anisotropy", "repeat", "correlation", "tolerance"),
    [
        pytest.param(True, 12, 3, 12, ("Z", 1, 2), 0.05, id="1682-neighbors"),
        pytest.param(True, 14, 2, 12, ("X", 0, 7), 0.11, id="1682-distant"),
        pytest.param(False, 14, 3, 16, ("X", 0, 7), 0.05, id="1684-neel"),
    ],
)
def test_bar_covers_a_correlation_of_an_xxz_ring(
    request, run_job, has_singlets, qubit_count, anisotropy, repeat, correlation, tolerance, max_term_count
):
    is_open = not has_singlets and max_term_count > 5000
    request.applymarker(pytest.mark.xfail(is_open, strict=True, raises=AssertionError, reason="bug 1684"))
    bonds = [[site, (site + 1) % qubit_count] for offset in (0, 1) for site in range(offset, qubit_count, 2)]
    angles = {"X": 0.1, "Y": 0.1, "Z": 0.1 * anisotropy}
    state = np.ones(1, complex)
    for _ in range(qubit_count // 2):
        state = np.kron(state, np.array([0, 1, -1, 0]) / np.sqrt(2) if has_singlets else [0, 0, 1, 0])
    expected = []
    for _ in range(repeat):
        for bond in bonds:
            for axis, angle in angles.items():
                state = np.cos(angle / 2) * state - 1j * np.sin(angle / 2) * apply_pauli_pair(state, axis, *bond)
        expected.append(np.vdot(state, apply_pauli_pair(state, *correlation)).real)
    gates = [
        {"pauli": f"{axis}{first} {axis}{second}", "angle": angle}
        for first, second in bonds
        for axis, angle in angles.items()
    ]
    job = {
        "qubits": qubit_count,
        "initial_states": [{"singlets": bonds[: qubit_count // 2]} if has_singlets else "01" * (qubit_count // 2)],
        "circuit": {"gates": gates, "repeat": repeat},
        "observable": [{"pauli": "{0}{1} {0}{2}".format(*correlation), "coefficient": 1}],
        "accuracy": {"tolerance": tolerance, "max_terms": max_term_count},
    }
    (point,) = run_job(job)["points"]
    errors = np.abs(np.subtract(point["estimates"][0], expected))
    ratio = np.max(errors / np.add(point["errors"][0], 1e-11))
    assert ratio <= 1, (point["stop_reason"], point["cutoff"], errors.max(), ratio)
