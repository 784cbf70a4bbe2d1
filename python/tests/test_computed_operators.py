"""Operators with zero terms and rounding errors, and Python values that have a form in the job format."""

import ffsim
import numpy as np
import openfermion
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.quantum_info import SparseObservable, SparsePauliOp

import paulimesh


def compute_initial_value(operator, state):
    job = paulimesh.build_job(QuantumCircuit(len(state)), operator, cutoff=0, initial_states=state)
    return paulimesh.run(job).values.item()


def test_zero_integrals_are_not_listed():
    two_body = np.zeros((6,) * 4)
    two_body[0, 0, 0, 0] = 10
    operator = ffsim.MolecularHamiltonian(np.diag(np.arange(6.0)), two_body)
    terms = paulimesh.build_job(QuantumCircuit(12), operator, cutoff=0)["observable"]
    assert all(term["coefficient"] != [0, 0] for term in terms)
    assert compute_initial_value(operator, "110000" * 2) == pytest.approx(12)


def test_zero_projectors_are_not_expanded():
    operator = SparseObservable.from_list([("0" * 40, 0), ("I" * 39 + "Z", 2)])
    assert compute_initial_value(operator, "1" * 40) == -2


def test_zero_operator():
    assert compute_initial_value(SparsePauliOp("Z", 0), "0") == 0
    assert compute_initial_value(ffsim.FermionOperator({(ffsim.cre_a(0), ffsim.des_a(0)): 0}), "10") == 0


@pytest.mark.parametrize("library", ["openfermion", "qiskit", "ffsim"])
def test_rounding_error_is_accepted_and_asymmetry_is_refused(library):
    def build_hopping(asymmetry):
        if library == "qiskit":
            return SparsePauliOp(["IIXX", "IIYY", "IIXY"], [0.5, 0.5, 0.25j * asymmetry])
        if library == "openfermion":
            return openfermion.FermionOperator("0^ 1") + openfermion.FermionOperator("1^ 0", 1 + asymmetry)
        return ffsim.MolecularHamiltonian(np.array([[0, 1], [1 + asymmetry, 0]]), np.zeros((2,) * 4))

    assert compute_initial_value(build_hopping(1e-7), "++00") == pytest.approx(0.5, abs=1e-7)
    with pytest.raises(paulimesh.PaulimeshError, match="not Hermitian"):
        compute_initial_value(build_hopping(1e-5), "++00")


def test_ranges_as_occupations():
    model = {"type": "hubbard", "size": [4, 1], "interaction": 4, "time_step": 0.1, "steps": 1}
    jobs = [
        paulimesh.build_model_job(model | {"occupations": occupations}, "Z0", cutoff=0)
        for occupations in ({"up": range(0, 4, 2), "down": range(1)}, {"up": [0, 2], "down": [0]})
    ]
    assert jobs[0] == jobs[1]


def test_qiskit_expression_as_factor():
    first, second = Parameter("a"), Parameter("b")
    model = {"qubits": 1, "terms": [({"X0": 0.5}, first), ({"X0": 3}, 2 * second - 0.25)], "time_step": 1, "steps": 1}
    result = paulimesh.run(paulimesh.build_model_job(model, "Z0", cutoff=0, parameters={first: 0.3, second: 0.2}))
    assert result.values.item() == pytest.approx(np.cos(2 * (0.5 * 0.3 + 3 * 0.15)))
    with pytest.raises(paulimesh.InvalidInputError, match="not linear"):
        paulimesh.build_model_job(model | {"terms": [("X0", first * second)]}, "Z0", cutoff=0)
