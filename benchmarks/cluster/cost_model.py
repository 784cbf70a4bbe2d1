"""Predict the wall time of `hubbard` on a cluster; print the check against runs.jsonl, and projections."""

import json
import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from benchmarks.circuits import Json
from benchmarks.cluster.measured_runs import CONCURRENT_WAVE_COUNT, DATA_DIRECTORY, get_median, read_scaling_points

# For each Trotter step of the full-size job: its terms and its branches, both divided by the peak term count.
STEP_PROFILE = json.loads((DATA_DIRECTORY / "step_profile.json").read_text())

BYTES_PER_TERM = 37
BYTES_PER_CROSSING_BRANCH = 23
MEBIBYTE = 2**20
# With 64 workers, a step whose rounds are one wave each takes this many phases.
MIN_PHASES_PER_STEP = 110
# Its phases are otherwise this number, times a worker's branches, over the bytes that its lanes may take.
PHASE_BYTES_PER_BRANCH = 2050
MAX_DIRECT_GROUP_SIZE = 64


@dataclass(frozen=True)
class Cluster:
    machine_count: int
    core_count: int  # Of one machine.
    bytes_per_second: float
    phase_seconds: float  # A one-way exchange with one peer.
    message_seconds: float  # What each further peer adds to it.


def count_sequential_phases(term_count: float, machine_count: int) -> float:
    """Return the message phases of the job, without those that run beside others."""
    min_lane_bytes = min(max(4 * (machine_count - 1), 12), 128) * MEBIBYTE
    phase_count = 0.0
    for term_fraction, branch_fraction in STEP_PROFILE:
        operator_bytes = term_fraction * term_count / machine_count * BYTES_PER_TERM
        lane_bytes = max(min_lane_bytes, operator_bytes / 24, min(operator_bytes / 10, 128 * MEBIBYTE))
        wave_phases = PHASE_BYTES_PER_BRANCH * branch_fraction * term_count / machine_count / lane_bytes
        phase_count += max(MIN_PHASES_PER_STEP, wave_phases / CONCURRENT_WAVE_COUNT)
    # More workers make more gates cross.
    return phase_count * (0.5 + math.log2(machine_count) / 12)


def compute_cost_terms(term_count: float, cluster: Cluster) -> NDArray[np.float64]:
    """Return the peak terms for each core, and the ideal seconds of transfer and of latency."""
    machine_count = cluster.machine_count
    doubling_count = math.log2(machine_count)
    crossing_fraction = 0.022 + 0.0225 * doubling_count
    branch_count = term_count * sum(branch_fraction for _, branch_fraction in STEP_PROFILE)
    wire_bytes = branch_count * crossing_fraction * BYTES_PER_CROSSING_BRANCH / machine_count
    # A worker sends to its neighbors, up to half of the group, or along its row and then its column of the grid.
    hop_sizes = [machine_count**0.5] * 2 if machine_count > MAX_DIRECT_GROUP_SIZE else [machine_count / 2]
    phase_seconds = sum(cluster.phase_seconds + (size - 1) * cluster.message_seconds for size in hop_sizes)
    return np.array(
        [
            # Each phase waits for the busiest worker, whose excess grows with the group.
            term_count / machine_count / cluster.core_count * (1 + doubling_count / 6),
            wire_bytes / cluster.bytes_per_second,
            count_sequential_phases(term_count, machine_count) * phase_seconds,
        ]
    )


def compute_point_terms(runs: list[Json]) -> NDArray[np.float64]:
    cluster = Cluster(runs[0]["worker_count"], runs[0]["core_count"], 1.4e8, 1.3e-3, 0.19e-3)
    return compute_cost_terms(runs[0]["statistics"]["peak_term_count"], cluster)


def fit_factors(points: list[list[Json]]) -> NDArray[np.float64]:
    """Return the factors of the cost terms: the first from the slowest worker's busy time, the others from the rest."""
    terms = np.array([compute_point_terms(runs) for runs in points])
    wall_seconds = np.array([get_median(runs, "wall_seconds") for runs in points])
    compute_factor = np.median(np.array([get_median(runs, "max_busy_seconds") for runs in points]) / terms[:, 0])
    remainders = 1 - compute_factor * terms[:, 0] / wall_seconds
    return np.array([compute_factor, *np.linalg.lstsq(terms[:, 1:] / wall_seconds[:, None], remainders)[0]])


def main() -> None:
    points = read_scaling_points()
    factors = fit_factors(list(points.values()))
    print("factors: {:.2e} core-seconds for each term, {:.2f} x transfer, {:.2f} x latency".format(*factors))
    print("\nseries, machines, measured seconds, prediction from the other points")
    for (series, machine_count), runs in points.items():
        seconds = compute_point_terms(runs) @ fit_factors([other for other in points.values() if other is not runs])
        measured = get_median(runs, "wall_seconds")
        print(f"{series:7} {machine_count:3} {measured:6.0f} {seconds:6.0f} {seconds / measured - 1:+6.0%}")
    print("\nprojection: terms, machines, Gbit/s, seconds (compute, transfer, latency)")
    for term_count in (6e9, 6e10):
        for machine_count, gigabits in ((64, 25), (64, 100), (1000, 25), (1000, 100)):
            cluster = Cluster(machine_count, 32, gigabits * 1e9 / 8, 50e-6, 10e-6)
            parts = compute_cost_terms(term_count, cluster) * factors
            print(f"{term_count:.0e} {machine_count:5} {gigabits:4} {parts.sum():6.0f} {parts.round(1)}")


if __name__ == "__main__":
    main()
