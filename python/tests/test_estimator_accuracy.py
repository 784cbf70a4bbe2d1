import numpy as np
import pytest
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
