# Bug 307: fixed
"""The error bar omits bonds of more than four Majorana modes, although they do not evolve the reference state.

Two rotations of three spins are each divided among 24 bath spins in 0. The exact values are those of the three spins.
"""

from job_runner import check_trusted_values, exit_with_verdict, run_job

CORE_SPIN_COUNT, BOND_COUNT = 3, 24


def build_job(bath_spin_count):
    def build_bonds(pauli, total_angle, first_qubit):
        if bath_spin_count == 0:
            return [{"pauli": pauli, "angle": total_angle}]
        qubits = range(first_qubit, first_qubit + BOND_COUNT)
        return [{"pauli": f"{pauli} Z{qubit}", "angle": total_angle / BOND_COUNT} for qubit in qubits]

    layers = [
        build_bonds("X2 X1", 0.05, CORE_SPIN_COUNT),
        [{"pauli": "Z2", "angle": {"parameter": "b", "offset": 0.3}}],
        [{"pauli": "Z0", "angle": 0.05}],
        [{"pauli": "Z1", "angle": {"parameter": "b"}}],
        [{"pauli": "X2 X1", "angle": 0.01163}],
        build_bonds("X2 Z1", -0.43368, CORE_SPIN_COUNT + BOND_COUNT),
        [{"pauli": "Z0", "angle": {"parameter": "a"}}],
    ]
    return {
        "qubits": CORE_SPIN_COUNT + bath_spin_count,
        "circuit": {"layers": layers, "repeat": 4},
        "observable": [{"pauli": "Z1 X2", "coefficient": 1}, {"pauli": "Z0", "coefficient": 0.5}],
        "initial_states": ["r0-" + "0" * bath_spin_count],
        "parameters": [{"a": 0.01, "b": 0}],
        "gradient": True,
    }


expected_values = run_job(build_job(0) | {"truncation": {"cutoff": 0}})["points"][0]["values"][0]
job = build_job(3 * BOND_COUNT) | {"accuracy": {"tolerance": 0.001, "max_terms": 5000}}
exit_with_verdict(check_trusted_values(run_job(job), expected_values))
