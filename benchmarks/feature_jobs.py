"""A small and a large job for each wide workload and each feature."""

from benchmarks.circuits import Json
from benchmarks.compiled_circuits import unroll_to_qasm
from benchmarks.workloads import build_job

# At these cutoffs the operators peak near 1e4 terms, except that of large_observable, which starts with 1e5.
SMALL_CUTOFFS = {
    "hubbard": 7e-4,
    "hubbard_by_site": 4e-4,
    "hubbard_chain": 2e-3,
    "hubbard_compiled": 5e-4,
    "kicked_ising": 2e-3,
    "disorder": 1e-3,
    "long_range": 1e-3,
    "large_observable": 4e-3,
    "weight_limit": 2e-3,
    "sweep": 2e-2,
    "noisy_ising": 1e-3,
    "ansatz": 3e-3,
}
LARGE_HUBBARD_CUTOFF = 2e-5


def build_feature_jobs(is_small: bool) -> dict[str, Json]:
    cutoffs: dict[str, float] = SMALL_CUTOFFS if is_small else {"hubbard": LARGE_HUBBARD_CUTOFF}
    jobs = {name: build_job(name, cutoffs.get(name)) for name in SMALL_CUTOFFS}
    return jobs | {
        "qasm": unroll_to_qasm(jobs["hubbard_compiled"]),
        "keep_operator": jobs["hubbard"] | {"checkpoint": {"keep_operator": True}},
    }
