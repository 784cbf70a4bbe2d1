"""Error bars where the truncated branches have a value or a derivative only after a basis change."""

import math
import random

import pytest

QUBIT_COUNT = 100
QUBITS = range(QUBIT_COUNT)
NEGLIGIBLE_ANGLE = 1e-9


def build_bonds(distances, angle):
    pairs = [(qubit, (qubit + distance) % QUBIT_COUNT) for distance in distances for qubit in QUBITS]
    return [{"pauli": f"Z{first} Z{second}", "angle": angle} for first, second in pairs]


def build_negligible_layers(layer_count):
    """Return 300 rotations per layer, which the compiler can neither merge nor omit."""
    fields = [{"pauli": f"X{qubit}", "angle": NEGLIGIBLE_ANGLE} for qubit in QUBITS]
    return (fields + build_bonds((1, 9), NEGLIGIBLE_ANGLE)) * layer_count


def build_basis_change():
    """Return gates that need a basis change, and keep a state in which all qubits but the first are 0."""
    generator = random.Random(1)
    gates = [{"pauli": f"{axis}{qubit}", "angle": NEGLIGIBLE_ANGLE} for axis in "XZ" for qubit in QUBITS] * 3
    for _ in range(14):
        order = generator.sample(QUBITS, QUBIT_COUNT)
        pairs = [sorted(order[index : index + 2], key=lambda qubit: qubit == 0) for index in QUBITS[::2]]
        gates += [{"gate": "cx", "qubits": pair} for pair in pairs]
    return gates + build_negligible_layers(6)


def build_precession_job(tilt, total_angle, later_gates=()):
    """Qubit 0 is tilted, and precesses through `total_angle` after a basis change."""
    gates = [{"pauli": "Y0", "angle": tilt}, *build_basis_change(), *build_bonds(range(1, 10), total_angle / 18)]
    return {
        "qubits": QUBIT_COUNT,
        "circuit": {"gates": [*gates, *later_gates]},
        "initial_states": ["0" * QUBIT_COUNT],
        "observable": [{"pauli": "X0", "coefficient": 1}],
        "accuracy": {"tolerance": 1e-2, "max_terms": 1500},
    }


@pytest.mark.parametrize("total_angle", [0.3, 0.6])
def test_value_that_a_rotation_creates_across_a_basis_change(run_job, total_angle):
    (point,) = run_job(build_precession_job(1.0, total_angle))["points"]
    assert abs(point["estimates"][0][-1] - math.sin(1) * math.cos(total_angle)) <= point["errors"][0][-1] <= 0.1


def test_tangent_that_has_a_value_across_a_basis_change(run_job):
    job = build_precession_job(1.0, 0.6, [{"pauli": "Y0", "parameter": "t"}])
    job |= {"observable": [{"pauli": "Z0", "coefficient": 1}], "parameters": [{"t": 0}], "gradient": True}
    (point,) = run_job(job)["points"]
    assert abs(point["gradients"][0]["t"] + math.sin(1) * math.cos(0.6)) <= point["gradient_errors"][0]["t"] <= 0.1
