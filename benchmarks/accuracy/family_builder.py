"""The parts from which the seeded problem families are built."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from random import Random

from benchmarks.accuracy.exact_circuits import compute_values
from benchmarks.accuracy.problems import Job

Terms = list[tuple[str, float]]  # Pauli strings and their coefficients.
# A job without a truncation, and its exact values. If they are None, the job at cutoff 0 is the reference.
Problem = tuple[Job, list[float] | None]
Family = Callable[[Random], Problem]

WEAK_VALUES = [0, 0, 0.002, 0.01, 0.05, 0.2, 1]


def build_job(terms: Terms, time_step: float, repeat: int, state: str, observable: Sequence[tuple[str, float]]) -> Job:
    gates = [{"pauli": pauli, "angle": value * time_step} for pauli, value in terms if value]
    return {
        "qubits": len(state),
        "circuit": {"gates": gates, "repeat": repeat},
        "initial_states": [state],
        "observable": [{"pauli": pauli, "coefficient": value} for pauli, value in observable],
    }


def solve_job(job: Job) -> Problem:
    return job, compute_values(job, job.get("parameters", [{}])[0])


def list_chain_bonds(size: int) -> list[tuple[int, int]]:
    return [(site, site + 1) for parity in (0, 1) for site in range(parity, size - 1, 2)]


def list_couplings(bonds: Iterable[tuple[int, int]], couplings: Mapping[str, float]) -> Terms:
    return [(f"{axis}{first} {axis}{second}", value) for first, second in bonds for axis, value in couplings.items()]


def list_fields(size: int, fields: Mapping[str, float]) -> Terms:
    return [(f"{axis}{site}", value) for axis, value in fields.items() for site in range(size)]


def choose_state(rng: Random, size: int) -> str:
    half = size // 2
    return rng.choice(
        [
            "0" * size,
            "01" * half,
            "+" * size,
            "0" * half + "1" * half,
            "r" * size,
            "".join(rng.choices("01+-rl", k=size)),
        ]
    )


def choose_observable(rng: Random, size: int) -> Terms:
    axis, site = rng.choice("ZZXY"), size // 2
    return rng.choice(
        [[(f"{axis}{site}", 1)], [(f"{axis}{site} {axis}{site - 1}", 1)], list_fields(size, {axis: 1 / size})]
    )


def solve_random_quench(rng: Random, terms: Terms, size: int, time_steps: list[float], repeats: list[int]) -> Problem:
    time_step, repeat = rng.choice(time_steps), rng.choice(repeats)
    return solve_job(build_job(terms, time_step, repeat, choose_state(rng, size), choose_observable(rng, size)))


def add_parameters(job: Job, gates: list[Job], point: dict[str, float]) -> Problem:
    return job | {"circuit": {"gates": gates}, "parameters": [point], "gradient": True}, None


def index_families(*functions: Family) -> dict[str, Family]:
    return {function.__name__.removeprefix("build_"): function for function in functions}
