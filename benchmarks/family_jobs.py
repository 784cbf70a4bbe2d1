"""One job of each family of the night, and variants, from a seed that nothing is tuned to."""

import random

from benchmarks.circuits import Json
from benchmarks.compiled_circuits import compile_to_swap_network, unroll_to_qasm
from benchmarks.night.families import FAMILIES, SIZE, build_disordered_quench, build_gradient_sweep
from benchmarks.standard_jobs import build_hubbard

SEED = 7304


def build_family_job(name: str) -> Json:
    """No lattice reflection fixes the observable of SEED."""
    return FAMILIES[name].build_job(random.Random(SEED))


def build_diagonal_quench() -> Json:
    """Return the quench with its observable on the lattice's diagonal."""
    return build_family_job("quench") | {"observable": [{"pauli": f"Z{5 * SIZE + 5}", "coefficient": 1.0}]}


def build_large_step_quench() -> Json:
    job = build_diagonal_quench()
    job["model"] |= {"time_step": 0.18, "steps": 12}
    return job


def build_strong_disorder() -> Json:
    return build_disordered_quench(random.Random(SEED), time_step=0.1, step_count=16, max_potential=5)


def build_prepared_swap_network() -> Json:
    """Return an OpenQASM swap network with U dt = 0.7, whose initial `x` gates prepare the Neel state."""
    job = unroll_to_qasm(compile_to_swap_network(build_hubbard(1, SIZE, 0.175)))
    register = f"qreg q[{job['qubits']}];"
    preparation = "".join(f"\nx q[{qubit}];" for qubit, digit in enumerate(job["initial_states"][0]) if digit == "1")
    source = job["circuit"]["qasm_source"].replace(register, register + preparation)
    return job | {"circuit": {"qasm_source": source}, "initial_states": ["0" * job["qubits"]]}


def build_gradient_point(size: int) -> Json:
    """Return the first point of the gradient family on `size` x `size` sites."""
    job = build_gradient_sweep(random.Random(SEED), size)
    return job | {"parameters": job["parameters"][:1]}
