# Bug 81: fixed
"""The beta modes of an ffsim Hamiltonian are placed at half the circuit's width, whatever the Hamiltonian's `norb`.

With two ancilla qubits the energy is wrong, without an error. A Qiskit observable of another width is refused. With
--control, the circuit has no ancilla.
"""

import sys

import ffsim
from qiskit import QuantumCircuit

import paulimesh

ORBITAL_COUNT, ELECTRON_COUNTS = 2, (1, 1)
ancilla_count = 0 if "--control" in sys.argv else 2
hamiltonian = ffsim.random.random_molecular_hamiltonian(ORBITAL_COUNT, seed=1)
state = ffsim.hartree_fock_state(ORBITAL_COUNT, ELECTRON_COUNTS)
expected = (state.conj() @ (ffsim.linear_operator(hamiltonian, ORBITAL_COUNT, ELECTRON_COUNTS) @ state)).real
circuit = QuantumCircuit(2 * ORBITAL_COUNT + ancilla_count)
circuit.append(ffsim.qiskit.PrepareHartreeFockJW(ORBITAL_COUNT, ELECTRON_COUNTS), range(2 * ORBITAL_COUNT))
try:
    energy = paulimesh.run(paulimesh.build_job(circuit, hamiltonian, cutoff=0), threads=1).values[0, 0, 0]
except paulimesh.InvalidInputError as error:
    print(f"refused: {error}")
    sys.exit(0)
print(f"{ancilla_count} ancilla qubits: energy {energy:.6f}, ffsim {expected:.6f}")
sys.exit(0 if abs(energy - expected) < 1e-9 else 1)
