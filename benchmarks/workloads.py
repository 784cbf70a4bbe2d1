"""Write the job file of a benchmark workload to standard output."""

import argparse
import json
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from benchmarks import family_jobs, hubbard_jobs, standard_jobs, wide_jobs
from benchmarks.circuits import Json
from benchmarks.standard_jobs import build_hubbard

MAJORANA_ARGUMENTS = ("--majorana", "--inline-width", "12")
MIN_TERM_FRACTION = 0.9


@dataclass(frozen=True)
class Workload:
    build_circuit: Callable[[], Json]
    cutoff: float
    # repetition: (expected value, tolerance), for the first point and initial state.
    check_values: dict[int, tuple[float, float]] = field(default_factory=dict)
    # A lower peak means that more is truncated than the rule allows.
    min_term_count: int = 0
    # Arguments of time_monoprop.py; None if monoprop cannot run the job.
    peer_arguments: tuple[str, ...] | None = ()
    # monoprop's circuit, if it cannot take ours.
    build_peer_circuit: Callable[[], Json] | None = None
    # Largest accepted difference from monoprop's final value; None if the check values suffice.
    peer_tolerance: float | None = None
    # Expected digest of the first point. It changes with the arithmetic version.
    operator_digest: str | None = None


STANDARD_WORKLOADS = {
    "hubbard": Workload(
        partial(build_hubbard, 80), 1e-5, {20: (-0.20798, 5e-4), 40: (-0.10006, 3e-3)}, 51_755_422, MAJORANA_ARGUMENTS
    ),
    "hubbard_coarse": Workload(partial(build_hubbard, 80), 1e-4, {20: (-0.25577, 2e-3)}, 512_134, MAJORANA_ARGUMENTS),
    "hubbard_converged": Workload(
        partial(build_hubbard, 20), 1e-7, {20: (-0.222672, 5e-5)}, 54_440_256, MAJORANA_ARGUMENTS
    ),
    "hubbard_2x2": Workload(
        partial(build_hubbard, 5, size=2, time_step=0.1), 0.0, {5: (-0.4620243175995, 1e-11)}, 0, MAJORANA_ARGUMENTS
    ),
    "ising": Workload(standard_jobs.build_ising, 1e-7, {21: (0.98211, 3e-4)}),
    "heisenberg": Workload(standard_jobs.build_heisenberg, 1e-4, {3: (-0.046, 1e-2)}),
    "heisenberg_all_branches": Workload(
        lambda: standard_jobs.build_heisenberg() | {"truncation": {"branch_cutoff": 0}},
        1e-4,
        {3: (-0.05079, 1e-3)},
        peer_arguments=None,
    ),
    "ansatz": Workload(standard_jobs.build_ansatz, 1e-6, {1: (-66.9215, 5e-4)}),
}

WIDE_WORKLOADS = {
    "hubbard_by_site": Workload(
        wide_jobs.build_hubbard_by_site, 2e-6, peer_arguments=MAJORANA_ARGUMENTS, peer_tolerance=2e-3
    ),
    "hubbard_chain": Workload(
        wide_jobs.build_hubbard_chain, 5e-5, peer_arguments=MAJORANA_ARGUMENTS, peer_tolerance=5e-3
    ),
    "hubbard_compiled": Workload(
        wide_jobs.build_hubbard_compiled,
        1e-5,
        peer_arguments=MAJORANA_ARGUMENTS,
        build_peer_circuit=wide_jobs.build_hubbard_uncompiled,
        peer_tolerance=2e-3,
    ),
    "kicked_ising": Workload(wide_jobs.build_kicked_ising, 1e-4, peer_tolerance=2e-2),
    "disorder": Workload(wide_jobs.build_disorder, 2e-5, peer_tolerance=5e-3),
    "long_range": Workload(wide_jobs.build_long_range, 2e-5, peer_tolerance=1e-2),
    "large_observable": Workload(wide_jobs.build_large_observable, 2e-5, peer_tolerance=1e-2),
    "weight_limit": Workload(wide_jobs.build_weight_limit, 5e-6, peer_tolerance=1e-2),
    "sweep": Workload(wide_jobs.build_sweep, 2e-3, peer_tolerance=5e-3),
    "noisy_ising": Workload(wide_jobs.build_noisy_ising, 5e-5, peer_arguments=None),
}

# The check values are those of release 0.2.0, and the term counts are 90% of its own.
HUBBARD_WORKLOADS = {
    "hubbard_off_diagonal": Workload(
        hubbard_jobs.build_hubbard_off_diagonal, 1e-5, {20: (-0.20800, 5e-4), 40: (-0.10055, 3e-3)}, 49_806_292, None
    ),
    "hubbard_periodic": Workload(
        hubbard_jobs.build_hubbard_periodic, 1.5e-6, {8: (-0.03394, 1e-3), 16: (-0.05403, 5e-3)}, 27_819_395, None
    ),
    "hubbard_flux": Workload(
        hubbard_jobs.build_hubbard_flux, 1e-5, {20: (-0.34180, 1e-3), 40: (-0.21834, 5e-3)}, 26_908_269, None
    ),
    # These two values are converged. Their tolerances are 1.15 times the errors of release 0.2.0 at the same cutoffs.
    "hubbard_sweep": Workload(
        hubbard_jobs.build_hubbard_sweep,
        1e-4,
        {1: (-6.6413, 0.0516)},
        14_137_421,
        None,
        operator_digest="c67a1af117f362bc9afbcadb67e70480",
    ),
    "hubbard_sweep_6x6": Workload(
        partial(hubbard_jobs.build_hubbard_sweep, 6),
        3e-4,
        {1: (-14.3211, 0.263)},
        14_940_522,
        None,
        operator_digest="5f769d2c6aedc394f690b3ef6169cf61",
    ),
}


# Each operator peaks at 1e8 to 2e8 terms.
FAMILY_WORKLOADS = {
    "quench": Workload(partial(family_jobs.build_family_job, "quench"), 7e-6, peer_arguments=None),
    "quench_diagonal": Workload(family_jobs.build_diagonal_quench, 7e-6, peer_arguments=None),
    "quench_large_step": Workload(family_jobs.build_large_step_quench, 2e-5, peer_arguments=None),
    "periodic": Workload(partial(family_jobs.build_family_job, "periodic"), 8e-6, peer_arguments=None),
    "disordered": Workload(partial(family_jobs.build_family_job, "disordered"), 9e-6, peer_arguments=None),
    "strong_disorder": Workload(family_jobs.build_strong_disorder, 1.3e-5, peer_arguments=None),
    "swap_network": Workload(family_jobs.build_prepared_swap_network, 2e-5, peer_arguments=None),
    "floquet": Workload(partial(family_jobs.build_family_job, "floquet"), 3.6e-5, peer_arguments=None),
    "gradient": Workload(partial(family_jobs.build_gradient_point, 8), 1.1e-4, peer_arguments=None),
    "gradient_12x12": Workload(partial(family_jobs.build_gradient_point, 12), 2.2e-4, peer_arguments=None),
}

WORKLOADS = STANDARD_WORKLOADS | WIDE_WORKLOADS | HUBBARD_WORKLOADS | FAMILY_WORKLOADS


def build_job(name: str, cutoff: float | None = None, *, is_for_peer: bool = False) -> Json:
    workload = WORKLOADS[name]
    job = (workload.build_peer_circuit if is_for_peer and workload.build_peer_circuit else workload.build_circuit)()
    truncation = {"cutoff": workload.cutoff if cutoff is None else cutoff} | job.get("truncation", {})
    return {"name": name} | job | {"truncation": truncation}


def list_baseline_failures(name: str, result: Json, baseline_result: Json, tolerance: float) -> list[str]:
    """Return a message for each way in which `result` differs too much from that of an earlier binary."""
    failures = []
    term_count, baseline_count = (run["statistics"]["peak_term_count"] for run in (result, baseline_result))
    if term_count < MIN_TERM_FRACTION * baseline_count:
        failures.append(f"{name}: peak_term_count {term_count} is below {MIN_TERM_FRACTION} of {baseline_count}")
    if not (difference := compute_max_difference(result, baseline_result)) <= tolerance:
        failures.append(f"{name}: a value differs from the baseline's by {difference}, above {tolerance}")
    return failures


def compute_max_difference(result: Json, other_result: Json) -> float:
    """Return the largest difference between the values of the first point and initial state."""
    values, other_values = (run["points"][0]["values"][0] for run in (result, other_result))
    return float(max(abs(value - other) for value, other in zip(values, other_values, strict=True)))


def list_check_failures(name: str, result: Json) -> list[str]:
    """Return a message for each check of the workload that paulimesh's `result` fails."""
    workload = WORKLOADS[name]
    values = result["points"][0]["values"][0]
    failures = [
        f"{name}: value {values[repetition - 1]} at repetition {repetition} is not within {tolerance} of {expected}"
        for repetition, (expected, tolerance) in workload.check_values.items()
        if not abs(values[repetition - 1] - expected) <= tolerance
    ]
    if (term_count := result["statistics"]["peak_term_count"]) < workload.min_term_count:
        failures.append(f"{name}: peak_term_count {term_count} is below {workload.min_term_count}")
    if workload.operator_digest and (digest := result["points"][0]["operator_digest"]) != workload.operator_digest:
        failures.append(f"{name}: operator_digest {digest} is not {workload.operator_digest}")
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=WORKLOADS)
    parser.add_argument("--cutoff", type=float, help="replaces the workload's cutoff")
    arguments = parser.parse_args()
    print(json.dumps(build_job(arguments.name, arguments.cutoff)))


if __name__ == "__main__":
    main()
