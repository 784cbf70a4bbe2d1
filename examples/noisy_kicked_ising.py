"""Runs a kicked Ising circuit from Qiskit on a heavy-hexagon lattice, with and without noise after each step."""

import numpy as np
from matplotlib import pyplot as plt
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

import paulimesh

KICK_ANGLE = 0.3
STEP_COUNT = 12

lattice = CouplingMap.from_heavy_hex(7, bidirectional=False)
qubit_count = lattice.size()
step = QuantumCircuit(qubit_count)
step.rx(KICK_ANGLE, range(qubit_count))
for bond in lattice.get_edges():
    step.rzz(-np.pi / 2, *bond)
observable = SparsePauliOp.from_sparse_list([("Z", [24], 1)], qubit_count)

for probability in (0, 0.01, 0.03):
    noise = [{"noise": "depolarizing", "qubits": bond, "probability": probability} for bond in lattice.get_edges()]
    job = paulimesh.build_job([step, *noise], observable, repeat=STEP_COUNT, cutoff=1e-5)
    (point,) = paulimesh.run(job).points
    last_step = point.steps[-1]
    print(
        f"Error probability {probability}: <Z> = {point.values[0, -1]:.6f}, {last_step['term_count']} terms, "
        f"squared norm truncated {last_step['truncated_norm_squared']:.1e}, "
        f"damped {last_step['damped_norm_squared']:.3f}"
    )
    plt.plot(range(1, STEP_COUNT + 1), point.values[0], marker=".", label=f"error probability {probability}")

plt.gca().set(title=f"Kicked Ising circuit on {qubit_count} qubits", xlabel="Step", ylabel="<Z>")
plt.legend()
plt.savefig("noisy_kicked_ising.png")
