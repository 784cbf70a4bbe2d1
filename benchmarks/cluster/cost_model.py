"""Predict the wall time of `hubbard` on a cluster; print the check against runs.jsonl, and projections."""

import json
import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.circuits import Json

DATA_DIRECTORY = Path(__file__).parent / "data"
# For each Trotter step of the full-size job: its terms and its branches, both divided by the peak term count.
STEP_PROFILE = json.loads((DATA_DIRECTORY / "step_profile.json").read_text())

BYTES_PER_TERM = 37
BYTES_PER_CROSSING_BRANCH = 28
LANE_BYTES_PER_BRANCH = 9.5  # Of a step; waves divide it.
MAX_DIRECT_GROUP_SIZE = 64


@dataclass(frozen=True)
class Cluster:
    machine_count: int
    core_count: int  # Of one machine.
    bytes_per_second: float
    phase_seconds: float  # A one-way exchange with one peer.
    message_seconds: float  # What each further peer adds to it.


def read_records(file_name: str) -> list[Json]:
    return [json.loads(line) for line in (DATA_DIRECTORY / file_name).read_text().splitlines()]


def read_runs() -> list[Json]:
    return read_records("runs.jsonl")


def compute_network_roofline(run: Json) -> tuple[float, float]:
    """Return the seconds of the run's bytes at the all-to-all rate, and of its phases at the shortest phase time."""
    exchanges = read_records("network.jsonl")
    bytes_per_second = max(
        exchange["bytes"] / exchange["seconds"]
        for exchange in exchanges
        if exchange["group_size"] == run["worker_count"]
    )
    phase_seconds = min(exchange["seconds"] for exchange in exchanges)
    statistics = run["statistics"]
    return (
        statistics["wire_bytes"] / run["worker_count"] / bytes_per_second,
        statistics["exchange_count"] * phase_seconds,
    )


def make_measured_cluster(run: Json) -> Cluster:
    return Cluster(run["worker_count"], run["core_count"], 1.4e8, 1.3e-3, 0.19e-3)


def count_sub_rounds(term_count: float, machine_count: int) -> float:
    min_lane_bytes = 2**20 * max(24, 8 * min(machine_count - 1, 63))
    wave_count = 0
    for term_fraction, branch_fraction in STEP_PROFILE:
        lane_bytes = max(min_lane_bytes, term_fraction * term_count / machine_count * BYTES_PER_TERM / 7)
        wave_count += math.ceil(LANE_BYTES_PER_BRANCH * branch_fraction * term_count / machine_count / lane_bytes)
    # The deepest class of a step has about 20 crossing gates with 4 workers, and 10 more for each doubling.
    return wave_count * 10 * math.log2(machine_count)


def compute_cost_terms(term_count: float, cluster: Cluster) -> NDArray[np.float64]:
    """Return the peak terms for each core, and the ideal seconds of transfer and of latency."""
    machine_count = cluster.machine_count
    doubling_count = math.log2(machine_count)
    crossing_fraction = 0.016 + 0.025 * doubling_count
    branch_count = term_count * sum(branch_fraction for _, branch_fraction in STEP_PROFILE)
    wire_bytes = branch_count * crossing_fraction * BYTES_PER_CROSSING_BRANCH / machine_count
    # Requests go to all peers and replies to a few, unless both take the two hops of the grid.
    phase_sizes = [machine_count**0.5] * 4 if machine_count > MAX_DIRECT_GROUP_SIZE else [machine_count, doubling_count]
    sub_round_seconds = sum(cluster.phase_seconds + (size - 1) * cluster.message_seconds for size in phase_sizes)
    return np.array(
        [
            term_count / machine_count / cluster.core_count,
            wire_bytes / cluster.bytes_per_second,
            count_sub_rounds(term_count, machine_count) * sub_round_seconds,
        ]
    )


def compute_run_terms(run: Json) -> NDArray[np.float64]:
    return compute_cost_terms(run["statistics"]["peak_term_count"], make_measured_cluster(run))


def fit_factors(runs: list[Json]) -> NDArray[np.float64]:
    """Return the factors of the cost terms: the first from the slowest worker's busy time, the others from the rest."""
    terms = np.array([compute_run_terms(run) for run in runs])
    wall_seconds = np.array([run["wall_seconds"] for run in runs])
    compute_factor = np.median(np.array([run["max_busy_seconds"] for run in runs]) / terms[:, 0])
    remainders = 1 - compute_factor * terms[:, 0] / wall_seconds
    return np.array([compute_factor, *np.linalg.lstsq(terms[:, 1:] / wall_seconds[:, None], remainders)[0]])


def main() -> None:
    runs = [run for run in read_runs() if run["name"].startswith(("weak_", "strong_", "full_clean"))]
    factors = fit_factors(runs)
    print("factors: {:.2e} core-seconds for each term, {:.2f} x transfer, {:.2f} x latency".format(*factors))
    print("\nrun, measured seconds, prediction from the other runs")
    for run in runs:
        seconds = compute_run_terms(run) @ fit_factors([other for other in runs if other is not run])
        print(f"{run['name']:12} {run['wall_seconds']:6.0f} {seconds:6.0f} {seconds / run['wall_seconds'] - 1:+6.0%}")
    print("\nprojection: terms, machines, Gbit/s, seconds (compute, transfer, latency)")
    for term_count in (6e9, 6e10):
        for machine_count, gigabits in ((64, 25), (64, 100), (1000, 25), (1000, 100)):
            cluster = Cluster(machine_count, 32, gigabits * 1e9 / 8, 50e-6, 10e-6)
            parts = compute_cost_terms(term_count, cluster) * factors
            print(f"{term_count:.0e} {machine_count:5} {gigabits:4} {parts.sum():6.0f} {parts.round(1)}")


if __name__ == "__main__":
    main()
