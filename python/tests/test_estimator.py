import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import efficient_su2
from qiskit.primitives import BaseEstimatorV2, StatevectorEstimator
from qiskit.providers import JobStatus
from qiskit.quantum_info import SparsePauliOp, random_pauli_list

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


def assert_matches_reference(pubs, cluster=None):
    estimator = Estimator(cluster=cluster, threads=1)
    assert isinstance(estimator, BaseEstimatorV2)
    job = estimator.run(pubs)
    for actual, expected in zip(job.result(), StatevectorEstimator().run(pubs).result(), strict=True):
        np.testing.assert_allclose(actual.data.evs, expected.data.evs, atol=1e-12, strict=True)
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
