"""Circuits that Qiskit has resynthesized give exact values, and keep as few terms as their sources."""

import itertools

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Pauli, Statevector

import paulimesh

BASES = [["rz", "sx", "x", "cx"], ["rz", "sx", "x", "cz"], ["rz", "sx", "x", "ecr"], ["u", "cx"]]


def build_hubbard_ring(site_count, step_count):
    circuit = QuantumCircuit(2 * site_count)
    for _ in range(step_count):
        for parity, offset in itertools.product((0, 1), (0, site_count)):
            for site in range(parity, site_count, 2):
                first, last = sorted((offset + site, offset + (site + 1) % site_count))
                for letter in "XY":
                    hopping = Pauli(letter + "Z" * (last - first - 1) + letter)
                    circuit.append(PauliEvolutionGate(hopping, -0.05), range(first, last + 1))
        for site in range(site_count):
            circuit.rzz(0.2, site, site_count + site)
    return circuit.decompose("PauliEvolution")


def build_spin_chain(qubit_count, step_count, field=0.07):
    circuit = QuantumCircuit(qubit_count)
    for _ in range(step_count):
        for qubit in [*range(0, qubit_count - 1, 2), *range(1, qubit_count - 1, 2)]:
            circuit.rxx(0.2, qubit, qubit + 1)
            circuit.ryy(0.2, qubit, qubit + 1)
            circuit.rzz(0.12, qubit, qubit + 1)
        circuit.rx(field, range(qubit_count))
    return circuit


def run_circuit(circuit, cutoff, **options):
    state = "10" * (circuit.num_qubits // 2)
    job = paulimesh.build_job(circuit, "Z2", cutoff=cutoff, initial_states=state, **options)
    return paulimesh.run(job, threads=1, progress=False)


def compute_exact_value(circuit):
    state = Statevector.from_label("01" * (circuit.num_qubits // 2)).evolve(circuit)
    return state.expectation_value(Pauli("Z"), [2]).real


@pytest.mark.parametrize("basis_gates", BASES)
@pytest.mark.parametrize("level", [2, 3])
def test_transpiled_circuit_keeps_as_few_terms_as_its_source(basis_gates, level):
    for source in (build_hubbard_ring(8, 6), build_spin_chain(14, 6)):
        circuit = transpile(source, basis_gates=basis_gates, optimization_level=level, seed_transpiler=1)
        expected, actual = (run_circuit(form, 1e-5) for form in (source, circuit))
        assert actual.values[0, 0, -1] == pytest.approx(expected.values[0, 0, -1], abs=2e-4)
        assert actual.points[0].steps["term_count"][-1] == pytest.approx(
            expected.points[0].steps["term_count"][-1], rel=0.05
        )


@pytest.mark.parametrize("basis_gates", BASES)
def test_transpiled_circuit_is_exact_at_cutoff_zero(basis_gates):
    sources = [
        build_hubbard_ring(3, 3),
        build_spin_chain(6, 3),
        *(random_circuit(4, 8, seed=seed) for seed in range(4)),
    ]
    for source in sources:
        circuit = transpile(source, basis_gates=basis_gates, optimization_level=2, seed_transpiler=1)
        assert run_circuit(circuit, 0).values[0, 0, -1] == pytest.approx(compute_exact_value(circuit), abs=1e-10)


def test_transpiled_circuit_keeps_its_gradient():
    field = Parameter("field")
    circuit = transpile(build_spin_chain(6, 3, field), basis_gates=BASES[2], optimization_level=2, seed_transpiler=1)
    values = [compute_exact_value(circuit.assign_parameters([0.3 + shift])) for shift in (-1e-5, 1e-5)]
    result = run_circuit(circuit, 0, parameters={field: 0.3}, gradient=True)
    np.testing.assert_allclose(result.gradients.ravel(), [(values[1] - values[0]) / 2e-5], atol=1e-8)


@pytest.mark.parametrize("level", [None, 1, 2])
def test_mirror_circuit_gives_the_initial_value(level):
    forward = build_spin_chain(30, 12, field=0.9)
    if level is not None:
        forward = transpile(forward, basis_gates=BASES[1], optimization_level=level, seed_transpiler=1)
    assert run_circuit(forward.compose(forward.inverse()), 1e-3).values[0, 0, -1] == pytest.approx(-1, abs=1e-9)
