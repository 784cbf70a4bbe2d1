# Bug 164: fixed
"""After an upgrade from 34befef (arithmetic 3), `export` of a kept XXZ operator silently writes other terms.

`export` compiles the stored job again. Commit e17e51b changed the choice of streamed orbits for every arithmetic
version, so a job that 34befef stored with a group of order 4 in an alternative basis now compiles to the trivial group
in the original basis. The stored keys are decoded with the wrong basis and without their images.

The fixture is what 34befef stored and exported for these jobs.
"""

from stored_operators import check_stored_operators


def build_job(**model_fields):
    return {
        "model": {"type": "heisenberg", "size": [4, 4], "coupling": [0.288, 0.288, 1], **model_fields},
        "observable": {"quantity": "spin_correlation", "sites": [[1, 1], [1, 2]]},
        "initial_states": ["neel"],
        "truncation": {"cutoff": 1e-3},
        "checkpoint": {"keep_operator": True},
    }


def build_ramp_job(time_step, step_count=8):
    """Returns an XXZ circuit on 4x4 sites whose field rises with each step."""
    bond_sets = [
        [(4 * row + column, 4 * row + column + 1) for row in range(4) for column in range(start, 3, 2)]
        for start in (0, 1)
    ]
    bond_sets += [
        [(4 * row + column, 4 * row + column + 4) for row in range(start, 3, 2) for column in range(4)]
        for start in (0, 1)
    ]
    layers = []
    for step in range(step_count):
        layers += [
            [
                {"pauli": f"{letter}{first} {letter}{second}", "angle": coupling * time_step / 2}
                for first, second in bonds
                for letter, coupling in zip("XYZ", (0.288, 0.288, 1), strict=True)
            ]
            for bonds in bond_sets
        ]
        layers.append([{"pauli": f"Z{qubit}", "angle": -(0.2 + 0.1 * step) * time_step} for qubit in range(16)])
    return {
        "qubits": 16,
        "circuit": {"layers": layers},
        "observable": [{"pauli": "Z5 Z6", "coefficient": 1}],
        "initial_states": ["0101101001011010"],
        "truncation": {"cutoff": 1e-3},
        "checkpoint": {"keep_operator": True},
    }


JOBS = {
    "ramp, time_step 0.182": build_ramp_job(0.182),
    "ramp, time_step 0.3": build_ramp_job(0.3),
    "constant field": build_job(field=0.5, time_step=0.36, steps=3),
}

check_stored_operators("34befef-xxz", JOBS)
