"""Numbers that pass a limit only by rounding are accepted, and larger ones are refused (bug 1120)."""

import json

import pytest


def build_qubit_job(gate, state="0"):
    return {
        "qubits": 1,
        "circuit": {"gates": [gate]},
        "initial_states": [state],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
    }


def build_bloch_job(scale):
    return build_qubit_job({"gate": "h", "qubits": [0]}, {"bloch": [[0.6 * scale, 0, 0.8 * scale]]})


def build_density_job(density):
    occupations = {"densities": {"up": density, "down": 0.25}}
    model = {"type": "hubbard", "size": [1, 2], "interaction": 4, "time_step": 0.1, "steps": 1}
    return {
        "model": model | {"occupations": occupations},
        "observable": {"quantity": "density", "site": 0, "spin": "up"},
    }


def build_pauli_noise_job(probabilities):
    errors = [{"pauli": f"{pauli}0", "probability": value} for pauli, value in zip("XZ", probabilities, strict=True)]
    return build_qubit_job({"noise": "pauli", "errors": errors})


# For each case, a function from the excess over the limit to a job, and the job's value at the limit.
CASES = {
    "bloch": (lambda excess: build_bloch_job(1 + excess), 0.6),
    "full_density": (lambda excess: build_density_job(1 + excess), 1),
    "empty_density": (lambda excess: build_density_job(-excess), 0),
    "gamma": (
        lambda excess: build_qubit_job({"noise": "amplitude_damping", "qubits": [0], "gamma": 1 + excess}, "1"),
        1,
    ),
    "depolarizing": (
        lambda excess: build_qubit_job({"noise": "depolarizing", "qubits": [0], "probability": 4 / 3 + excess}),
        -1 / 3,
    ),
    "pauli_error": (lambda excess: build_pauli_noise_job([-excess, 0.5]), 1),
    "pauli_sum": (lambda excess: build_pauli_noise_job([0.75 * (1 + excess), 0.25 * (1 + excess)]), -0.5),
}


@pytest.mark.parametrize("excess", [4e-16, 2e-7, 5e-6])
@pytest.mark.parametrize("case", CASES)
def test_rounding_error_gives_the_value_at_the_limit(compute_points, case, excess):
    build_job, expected = CASES[case]
    assert compute_points(**build_job(excess))[0]["values"][0][-1] == pytest.approx(expected, abs=1e-12)


@pytest.mark.parametrize("case", CASES)
def test_larger_excess_is_refused(run_job_text, case):
    process = run_job_text(json.dumps(CASES[case][0](1e-4) | {"truncation": {"cutoff": 0}}))
    assert process.returncode == 2
    assert any(text in process.stderr for text in ("length at most 1", "a number from 0 to 1", "exceeds 1"))
