# Bug 82: fixed
"""Coefficients below 1e-14 in OpenFermion's tensor and Majorana operators are dropped without an error.

A Hamiltonian in joules has the energy 0. The same operator as a `FermionOperator` is correct. Each type must give
4 energy units; a rejection is a fault too. With --control, the energy unit is 1.
"""

import sys

import openfermion
from qiskit import QuantumCircuit

import paulimesh

energy_unit = 1.0 if "--control" in sys.argv else 1.602176634e-19
hubbard = openfermion.fermi_hubbard(2, 1, 1.0, 4.0, periodic=False)
operators = {
    "FermionOperator": hubbard,
    "InteractionOperator": openfermion.get_interaction_operator(hubbard),
    "DiagonalCoulombHamiltonian": openfermion.get_diagonal_coulomb_hamiltonian(hubbard),
    "MajoranaOperator": openfermion.get_majorana_operator(hubbard),
}
circuit = QuantumCircuit(4)
circuit.x([0, 1])  # Site 0 is doubly occupied, so the energy is 4.
mismatch_count = 0
for type_name, operator in operators.items():
    try:
        job = paulimesh.build_job(circuit, operator * energy_unit, cutoff=0)
        energy = paulimesh.run(job, threads=1).values[0, 0, 0] / energy_unit
    except paulimesh.PaulimeshError as error:
        mismatch_count += 1
        print(f"{type_name}: {error!r}")
        continue
    mismatch_count += not abs(energy - 4) <= 1e-9  # NaN is a mismatch.
    print(f"{type_name}: energy / {energy_unit} = {energy:.6f}, expected 4")
sys.exit(1 if mismatch_count else 0)
