# Bug 71: fixed
"""The product-formula error of a `PauliEvolutionGate` is in no error bar, and is not scaled to the requested accuracy.

Each gate is decomposed to a fixed operator-norm error. The error of the value is that times the observable's
coefficients, times the gate count. The Estimator then misses `precision` without a warning, and `stds` and `errors`
are far below the true error. With --control, each exponential is a `HamiltonianGate` of the same matrix.
"""

import sys
import warnings

from qiskit import QuantumCircuit
from qiskit.circuit.library import HamiltonianGate, PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp, Statevector

import paulimesh
from paulimesh.estimator import Estimator

warnings.filterwarnings("ignore", module="scipy")
MAX_ERROR_RATIO = 3  # An error bar is an estimate, so a small excess is tolerated.
INVERSE_CENTIMETERS_PER_HARTREE = 219474.63


def build_circuit(hamiltonian, time, gate_count):
    is_control = "--control" in sys.argv
    gate = HamiltonianGate(hamiltonian.to_matrix(), time) if is_control else PauliEvolutionGate(hamiltonian, time)
    circuit = QuantumCircuit(hamiltonian.num_qubits)
    for _ in range(gate_count):
        circuit.append(gate, circuit.qubits)
    return circuit


def check_estimator(label, circuit, observable, **options):
    expected = Statevector(circuit).expectation_value(observable).real
    with warnings.catch_warnings(record=True) as records:
        warnings.simplefilter("always")
        data = Estimator(threads=1, **options).run([(circuit, observable)]).result()[0].data
    warning_count = sum(issubclass(record.category, paulimesh.AccuracyWarning) for record in records)
    error = abs(float(data.evs) - expected)
    print(f"{label}: error {error:.3g}, stds {float(data.stds):.3g}, {warning_count} AccuracyWarning")
    return error <= MAX_ERROR_RATIO * max(float(data.stds), *options.values())


def check_job(label, step, observable, repeat, cutoffs):
    state = Statevector.from_int(0, 2**step.num_qubits)
    for _ in range(repeat):
        state = state.evolve(step)
    result = paulimesh.run(paulimesh.build_job(step, observable, repeat=repeat, cutoff=cutoffs), threads=1)
    error = abs(result.estimates[0, 0, -1] - state.expectation_value(observable).real)
    error_bar = result.errors[0, 0, -1]
    print(
        f"{label}: error {error:.3g}, errors {error_bar:.3g}, truncated_l1 "
        f"{result.points[0].steps['truncated_l1'][-1]:.3g}"
    )
    return error <= MAX_ERROR_RATIO * max(error_bar, cutoffs[0])


pair = SparsePauliOp(["XX", "ZI", "IZ", "YI"], [1, 0.7, 0.4, 0.3])
spin = SparsePauliOp(["X", "Z"], [1, 1])
outcomes = [
    check_estimator(
        "Estimator, one gate, coefficient 219474.63, precision 1",
        build_circuit(pair, 0.1, 1),
        SparsePauliOp("YX", INVERSE_CENTIMETERS_PER_HARTREE),
        default_precision=1.0,
    ),
    check_estimator(
        "Estimator, one gate, coefficient 1000, cutoff 1e-3",
        build_circuit(pair, 0.1, 1),
        SparsePauliOp("YX", 1000),
        cutoff=1e-3,
    ),
    check_estimator(
        "Estimator, 100 gates, coefficient 1, cutoff 1e-3",
        build_circuit(spin, 0.1, 100),
        SparsePauliOp("Y"),
        cutoff=1e-3,
    ),
    check_job(
        "build_job, repeat 100, coefficient 1, cutoffs from 1e-3",
        build_circuit(spin, 0.1, 1),
        SparsePauliOp("Y"),
        100,
        [1e-3, 2e-3, 4e-3],
    ),
]
print(
    f"{outcomes.count(False)} of {len(outcomes)} errors exceed {MAX_ERROR_RATIO} times both the error bar and the "
    f"requested accuracy"
)
sys.exit(0 if all(outcomes) else 1)
