# Bug 401: fixed
"""With error bars, an observable of many small terms takes minutes, although its first sweep removes them.

The hub analysis compared each term with each gate again in every repetition. The script compares the processor time
with that of the same job's first repetition. `--control` omits the small terms.
"""

import random
import resource
import sys

from cluster_helpers import run_locally

QUBIT_COUNT, GATE_COUNT, REPETITION_COUNT = 60, 200, 300
SMALL_TERM_COUNT = 0 if "--control" in sys.argv else 200_000
MAX_TIME_RATIO = 30
generator = random.Random(1)


def draw_string():
    return " ".join(f"{generator.choice('XYZ')}{qubit}" for qubit in generator.sample(range(QUBIT_COUNT), 4))


gates = [{"pauli": draw_string(), "angle": 1e-3} for _ in range(GATE_COUNT)]
small_terms = [{"pauli": draw_string(), "coefficient": 1e-6} for _ in range(SMALL_TERM_COUNT)]


def measure_processor_seconds(repetition_count):
    job = {
        "qubits": QUBIT_COUNT,
        "circuit": {"gates": gates, "repeat": repetition_count},
        "initial_states": ["0" * QUBIT_COUNT],
        "observable": [{"pauli": "Z30", "coefficient": 1}, *small_terms],
        "truncation": {"cutoff": [3e-2, 1e-2]},
    }
    start_seconds = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
    exit_code, _, _, _, errors = run_locally(job, "--threads", "1", timeout_seconds=900)
    assert exit_code == 0, errors
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - start_seconds


first_seconds, total_seconds = map(measure_processor_seconds, (1, REPETITION_COUNT))
print(f"1 repetition: {first_seconds:.1f} processor seconds; {REPETITION_COUNT} repetitions: {total_seconds:.1f}")
sys.exit(0 if total_seconds <= MAX_TIME_RATIO * max(first_seconds, 1) else 1)
