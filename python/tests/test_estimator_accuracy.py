import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import efficient_su2
from qiskit.primitives import StatevectorEstimator
from qiskit.quantum_info import SparsePauliOp

import paulimesh
from paulimesh.estimator import Estimator

ANSATZ = efficient_su2(6, reps=3)
OBSERVABLES = [[SparsePauliOp(["IIZZII", "IIIXII"], [1, 0.5])], [SparsePauliOp("ZIIIII", 2)]]
PUB = (ANSATZ, OBSERVABLES, np.random.default_rng(2).uniform(-0.6, 0.6, (3, ANSATZ.num_parameters)))


@pytest.mark.parametrize(("cutoff", "precision"), [(0, 0.05), (1e-2, None)])
def test_stds_cover_the_truncation_error(cutoff, precision):
    exact_values = StatevectorEstimator().run([PUB]).result()[0].data.evs
    data = Estimator(cutoff=cutoff, threads=2).run([PUB], precision=precision).result()[0].data
    assert np.max(data.stds) > 1e-4
    assert np.all(np.abs(data.evs - exact_values) <= data.stds)
    assert np.all(data.stds <= (precision or 1))


def test_build_job_takes_a_tolerance():
    job = paulimesh.build_job(ANSATZ, "Z0", tolerance=0.05, parameters=PUB[2][0])
    assert paulimesh.run(job, threads=2).trusted_repetitions.tolist() == [[1]]
    with pytest.raises(paulimesh.InvalidInputError, match="exactly one of cutoff and tolerance"):
        paulimesh.build_job(ANSATZ, "Z0")


def test_stds_of_a_cutoff_cover_a_weak_term_that_adds_up():
    circuit = QuantumCircuit(2)
    for _ in range(300):
        circuit.rx(5e-4, [0, 1])
        for append_gate in (circuit.rxx, circuit.ryy, circuit.rzz):
            append_gate(0.1, 0, 1)
    with pytest.warns(paulimesh.AccuracyWarning, match="precision 0.05"):
        data = Estimator(cutoff=1e-3, threads=1).run([(circuit, "IY")], precision=0.05).result()[0].data
    assert 0.05 < abs(data.evs + np.sin(0.15)) <= data.stds


@pytest.mark.parametrize(
    ("cutoff", "truncation"),
    [(0.3, {}), (1e-2, {"branch_cutoff": 0}), (0, {"branch_cutoff": 1e-2}), (0, {"max_weight": 3})],
)
def test_compared_cutoffs_do_not_change_the_value(cutoff, truncation):
    pub = (ANSATZ, OBSERVABLES[0][0], PUB[2][0])
    job = paulimesh.build_job(*pub[:2], cutoff=cutoff, truncation=truncation, parameters=pub[2])
    data = Estimator(cutoff=cutoff, truncation=truncation, threads=1).run([pub]).result()[0].data
    assert data.evs == pytest.approx(paulimesh.run(job, threads=1).values[0, 0, -1], abs=1e-12)
    assert 0 < abs(data.evs - StatevectorEstimator().run([pub]).result()[0].data.evs) <= data.stds
