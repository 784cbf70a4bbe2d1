"""Jobs that compute little, and whose results have a size of choice."""

import random


def build_result_job(repeat, seed=1, state_count=40, **fields):
    """With 40 states, the result of 4,000 repetitions is too long for etcd."""
    generator = random.Random(seed)
    gates = [{"pauli": pauli, "angle": generator.uniform(0.1, 0.4)} for pauli in ("X0 X1", "Z1 Z2", "Y0", "X2", "Z0")]
    return {
        "qubits": 3,
        "circuit": {"gates": gates, "repeat": repeat},
        "observable": [{"pauli": "Z1", "coefficient": 1}],
        "initial_states": ["".join(generator.choices("01+-rl", k=3)) for _ in range(state_count)],
        "truncation": {"cutoff": 0},
        **fields,
    }
