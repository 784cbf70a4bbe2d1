import pickle

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import AnnotatedOperation, ControlModifier, Parameter
from qiskit.circuit.library import HamiltonianGate, PauliEvolutionGate, efficient_su2, qaoa_ansatz
from qiskit.primitives import BaseEstimatorV2, StatevectorEstimator
from qiskit.providers import JobStatus
from qiskit.quantum_info import SparseObservable, SparsePauliOp, random_hermitian, random_pauli_list, random_statevector

import paulimesh
from paulimesh.estimator import Estimator

ANSATZ = efficient_su2(3, reps=1)


def build_pub(observable_shape, point_shape):
    generator = np.random.default_rng(1)
    observables = np.empty(observable_shape, dtype=object)
    for index in np.ndindex(observable_shape):
        paulis = random_pauli_list(3, 4, seed=generator, phase=False)
        observables[index] = SparsePauliOp(paulis, generator.normal(size=4))
    return ANSATZ, observables.tolist(), generator.uniform(-3, 3, (*point_shape, ANSATZ.num_parameters))


def assert_matches_reference(pubs, cluster=None, tolerance=1e-12):
    estimator = Estimator(cluster=cluster, threads=1)
    assert isinstance(estimator, BaseEstimatorV2)
    job = estimator.run(pubs)
    for actual, expected in zip(job.result(), StatevectorEstimator().run(pubs).result(), strict=True):
        np.testing.assert_allclose(actual.data.evs, expected.data.evs, rtol=0, atol=tolerance, strict=True)
        np.testing.assert_array_equal(actual.data.stds, expected.data.stds, strict=True)
        assert expected.metadata.items() <= actual.metadata.items()
        assert actual.metadata["truncated_l1"].shape == expected.data.shape
    assert job.status() == JobStatus.DONE


@pytest.mark.parametrize(
    ("observable_shape", "point_shape"),
    [((), ()), ((), (4,)), ((3,), ()), ((3,), (3,)), ((3, 1), (4,)), ((1, 2), (3, 1)), ((2, 1, 3), (2, 2, 1))],
)
def test_broadcasting(observable_shape, point_shape):
    assert_matches_reference([build_pub(observable_shape, point_shape)])


def test_several_pubs(cluster):
    bound_circuit = ANSATZ.assign_parameters(np.arange(ANSATZ.num_parameters))
    reversed_values = dict(zip(ANSATZ.parameters[::-1], range(ANSATZ.num_parameters), strict=True))
    pubs = [(bound_circuit, ["XYZ", "III", {"IIZ": 2}]), build_pub((2,), (2,)), (ANSATZ, "ZIX", reversed_values)]
    assert_matches_reference(pubs, cluster)


def test_nonlinear_expression_is_bound_for_each_point():
    first, second = Parameter("first"), Parameter("second")
    circuit = QuantumCircuit(1)
    circuit.rx(first * second.sin(), 0)
    assert_matches_reference([(circuit, [["Z"], ["Y"]], [[0.3, 0.4], [1.0, -2.0], [0.5, 0.5]])])


def test_metadata_reports_truncation():
    pub = build_pub((), (3,))
    (result,) = Estimator(cutoff=0.1).run([pub]).result()
    errors = np.abs(result.data.evs - StatevectorEstimator().run([pub]).result()[0].data.evs)
    assert errors.max() > 1e-6
    assert np.all(errors <= result.metadata["truncated_l1"])
    assert np.all(result.metadata["truncated_norm_squared"] > 0)
    assert np.all(result.metadata["retained_fraction"] < 1)


def test_cancel():
    circuit = efficient_su2(10, reps=20)
    values = np.random.default_rng(1).uniform(-3, 3, (200, circuit.num_parameters))
    job = Estimator(threads=1).run([(circuit, "Z" * 10, values)])
    assert job.cancel()
    assert job.cancelled()
    with pytest.raises(paulimesh.JobCancelledError):
        job.result()


HAMILTONIAN = SparsePauliOp(["IZZ", "IIX", "IXI", "ZII", "XYZ"], [1, 0.8, -1.2, 0.5, 0.3])
TIME = Parameter("time")
OPERATIONS = {
    "evolution": PauliEvolutionGate(HAMILTONIAN, 1.5),
    "evolution_with_parameter": PauliEvolutionGate([HAMILTONIAN, SparsePauliOp("YII")], 2 * TIME),
    "commuting_evolution": PauliEvolutionGate(SparsePauliOp(["XXI", "ZZI", "III"], [1, 2, 3]), TIME),
    "projector_evolution": PauliEvolutionGate(SparseObservable.from_list([("1+Y", 0.6), ("rZ0", 1)]), -0.7),
    "controlled_evolution": PauliEvolutionGate(SparsePauliOp(["ZZ", "IX"]), 1.0).control(),
    "annotated_evolution": AnnotatedOperation(PauliEvolutionGate(SparsePauliOp(["ZZ", "IX"]), 1.0), ControlModifier(1)),
    "nested_evolution": qaoa_ansatz(HAMILTONIAN, flatten=False).to_instruction(),
    "hamiltonian_gate": HamiltonianGate(random_hermitian(8, seed=1), TIME),
}


@pytest.mark.parametrize("name", OPERATIONS)
def test_exponential_is_exact(name):
    circuit = ANSATZ.assign_parameters(np.arange(ANSATZ.num_parameters))
    circuit.append(OPERATIONS[name], [2, 0, 1])
    points = np.random.default_rng(1).uniform(-1, 1, (2, circuit.num_parameters))
    assert_matches_reference([(circuit, [["ZXY"], ["IIZ"]], points)], tolerance=1e-10)


def test_exponential_follows_the_cutoff():
    circuit = QuantumCircuit(3)
    circuit.append(OPERATIONS["evolution"], range(3))
    (result,) = Estimator(cutoff=1e-6).run([(circuit, "IIZ")]).result()
    expected = StatevectorEstimator().run([(circuit, "IIZ")]).result()[0].data.evs
    assert abs(result.data.evs - expected) < 1e-6 + result.metadata["truncated_l1"] < 1e-2
    circuit.append(PauliEvolutionGate(HAMILTONIAN, 1e5), range(3))
    with pytest.raises(paulimesh.InvalidInputError, match=r"pass circuit\.decompose\(\)"):
        Estimator().run([(circuit, "IIZ")])


def test_initialize_and_reset():
    circuit = QuantumCircuit(4)
    circuit.reset(0)
    circuit.x(0)
    circuit.rx(0.4, 3)
    circuit.initialize(random_statevector(8, seed=1), [3, 1, 2])
    circuit.cx(0, 1)
    assert_matches_reference([(circuit, ["ZXYZ", "IIZI", "XIXI"])], tolerance=1e-10)


def test_leading_clifford_gates():
    generator = np.random.default_rng(1)
    circuits = [QuantumCircuit(2) for _ in range(40)]
    for circuit in circuits:
        for name in generator.choice(["h", "h", "x", "y", "z", "s", "sdg"], 8):
            getattr(circuit, name)(generator.integers(2))
        circuit.rzx(0.3, 0, 1)
        circuit.h(0)
    assert_matches_reference(
        [(circuit, {"IX": 1, "IY": 2, "IZ": 4, "XI": 8, "YI": 16, "ZI": 32}) for circuit in circuits]
    )


def test_observable_below_the_cutoff():
    pub = (ANSATZ, [{"IZZ": 1e-7, "III": 1}, {"IZZ": 1}], np.arange(ANSATZ.num_parameters))
    (result,) = Estimator(cutoff=1e-6).run([pub]).result()
    expected = StatevectorEstimator().run([pub]).result()[0].data.evs
    np.testing.assert_allclose(result.data.evs - [1, 0], expected - [1, 0], rtol=1e-4)


def test_attributes_and_pickling():
    estimator = pickle.loads(pickle.dumps(Estimator(default_precision=0.1, seed=1)))
    assert (estimator.default_precision, estimator.seed, Estimator().default_precision) == (0.1, 1, 0)
    job = pickle.loads(pickle.dumps(estimator.run([(QuantumCircuit(1), "Z")])))
    assert job.done()
    assert not job.cancel()
    assert (job.result()[0].data.evs, job.result()[0].metadata["target_precision"]) == (1, 0.1)
