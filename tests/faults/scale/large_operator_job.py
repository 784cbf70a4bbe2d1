"""A job whose kept operator has very many terms and few stored orbits, so that it is cheap to compute."""


def build_periodic_floquet_job(cutoff):
    """An 8x8 kicked Ising torus with a symmetry group of order 512: 4.7e8 terms at cutoff 8e-6, and 3.5e9 at 3e-6."""
    bonds = [
        (8 * row + column, 8 * ((row + row_offset) % 8) + (column + 1 - row_offset) % 8)
        for row_offset in (1, 0)
        for row in range(8)
        for column in range(8)
    ]
    layers = [
        [{"pauli": f"X{qubit}", "angle": 0.6} for qubit in range(64)],
        [{"pauli": f"Z{first} Z{second}", "angle": 0.5} for first, second in bonds],
    ]
    return {
        "qubits": 64,
        "circuit": {"layers": layers, "repeat": 7},
        "initial_states": ["0" * 64],
        "truncation": {"cutoff": cutoff},
        "observable": [{"pauli": f"Z{qubit}", "coefficient": 1 / 8} for qubit in range(64)],
        "checkpoint": {"keep_operator": True},
    }
