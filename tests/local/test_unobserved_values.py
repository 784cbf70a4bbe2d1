"""Signals in entangled states that are below all coarse cutoffs, and absent from the correction (bugs 1126, 1522)."""

import math

import numpy as np
import pytest

PAIRS = [[0, 1], [2, 3], [4, 5], [6, 7]]
GRAPH_QUBIT_COUNT = 14


@pytest.mark.parametrize("max_term_count", [3e3, pytest.param(2e4, marks=pytest.mark.large)])
def test_bar_covers_a_correlation_whose_signal_is_below_all_cutoffs(run_job, max_term_count):
    expected = 0.005136616  # From a state vector.
    model = {"type": "hubbard", "size": [2, 4], "interaction": 8, "time_step": 0.05, "steps": 16, "order": 2}
    job = {
        "model": model | {"occupations": {"triplets": PAIRS}},
        "observable": {"quantity": "spin_correlation", "sites": [0, 7]},
        "accuracy": {"tolerance": 0.005, "max_terms": max_term_count},
    }
    (point,) = run_job(job)["points"]
    assert abs(point["values"][0][-1] - expected) <= point["errors"][0][-1]


def build_graph_quench(distances, angle, field_ratio):
    """Return a job without a circuit, the Clifford gates of a graph state on a ring, and the gates of an Ising step."""
    qubits = range(GRAPH_QUBIT_COUNT)
    paulis = [f"Z{qubit} Z{(qubit + distance) % len(qubits)}" for distance in distances for qubit in qubits]
    step = [{"pauli": pauli, "angle": angle} for pauli in paulis]
    step += [{"pauli": f"X{qubit}", "angle": field_ratio * angle} for qubit in qubits]
    job = {
        "qubits": len(qubits),
        "initial_states": ["+" * len(qubits)],
        "observable": [{"pauli": "X0", "coefficient": 1}],
    }
    return job, [{"pauli": pauli, "angle": -math.pi / 2} for pauli in paulis], step


def compute_graph_values(distances, angle, field_ratio, repeat):
    """Return the value of X0 after each step of build_graph_quench, from a state vector."""
    qubits, indices = range(GRAPH_QUBIT_COUNT), np.arange(2**GRAPH_QUBIT_COUNT)
    bonds = [(qubit, (qubit + distance) % len(qubits)) for distance in distances for qubit in qubits]
    energies = sum(1 - 2 * ((indices >> first ^ indices >> second) & 1) for first, second in bonds)
    state = np.exp(0.25j * math.pi * energies) / math.sqrt(len(indices))
    cosine, sine = math.cos(field_ratio * angle / 2), math.sin(field_ratio * angle / 2)
    values = []
    for _ in range(repeat):
        state = state * np.exp(-0.5j * angle * energies)
        for qubit in qubits:
            state = cosine * state - 1j * sine * state[indices ^ 1 << qubit]
        values.append(np.vdot(state, state[indices ^ 1]).real)
    return values


@pytest.mark.large
@pytest.mark.parametrize(
    ("quench", "repeat", "settings"),
    [
        (((1, 2, 3, 4), math.pi / 60, 0.2), 17, {"accuracy": {"tolerance": 0.1}}),
        (((1, 3, 4, 5), math.pi / 120, 0.1), 60, {"truncation": {"cutoff": [0.002, 0.008, 0.032]}}),
    ],
)
def test_bar_covers_the_signal_of_a_prepared_graph_state(run_job, quench, repeat, settings):
    job, preparation, step = build_graph_quench(*quench)
    job |= {"prepare": {"gates": preparation}, "circuit": {"gates": step, "repeat": repeat}}
    point = run_job(job | settings)["points"][0]
    errors = np.abs(np.subtract(point["estimates"][0], compute_graph_values(*quench, repeat)))
    assert np.all(errors <= np.add(point["errors"][0], 1e-11))


@pytest.mark.large
def test_bar_covers_the_signal_of_a_graph_state_that_the_circuit_creates(run_job):
    quench, step_count = ((1, 3, 4, 5), math.pi / 60, 0.1), 17
    job, preparation, step = build_graph_quench(*quench)
    job |= {"circuit": {"gates": preparation + step * step_count}, "accuracy": {"tolerance": 0.1}}
    (point,) = run_job(job)["points"]
    assert abs(point["estimates"][0][0] - compute_graph_values(*quench, step_count)[-1]) <= point["errors"][0][0] <= 0.1


@pytest.mark.large
def test_bar_covers_the_signal_of_a_graph_state_beside_a_mixed_qubit(run_job):
    """The initial state is a mixture of 0s and 1s, and no gate acts on its mixed qubit (bug 1680)."""
    quench, step_count = ((1, 3, 4, 5), math.pi / 60, 0.1), 17
    job, preparation, step = build_graph_quench(*quench)
    hadamards = [{"gate": "h", "qubits": [qubit]} for qubit in range(GRAPH_QUBIT_COUNT)]
    job |= {
        "qubits": GRAPH_QUBIT_COUNT + 1,
        "initial_states": ["0" * GRAPH_QUBIT_COUNT + "m"],
        "circuit": {"gates": hadamards + preparation + step * step_count},
        "accuracy": {"tolerance": 0.1},
    }
    (point,) = run_job(job)["points"]
    assert abs(point["estimates"][0][0] - compute_graph_values(*quench, step_count)[-1]) <= point["errors"][0][0] <= 0.1
