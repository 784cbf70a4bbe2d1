"""Run two published cases, built from their parameters, and print Markdown tables. The exit code is 1 if a check fails.

kicked_ising: the 127-qubit circuit of Kim et al., Nature 618, 500 (2023), against published exact values.
hubbard: the 6x6 comparison of propaq (github.com/hkbelagali/propaq), beside monoprop. Its state, observable and gate
order are those of experiments/hubbard_trotter in github.com/hkbelagali/propaq-benchmarks.
"""

import argparse
import json
import math
import os
import resource
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from benchmarks.circuits import Bond, Json, list_square_bonds, make_hopping_gates, make_job, make_rotation
from benchmarks.compare import run_monoprop
from benchmarks.hubbard_jobs import list_spin_bonds
from benchmarks.measurement import DEFAULT_BINARY, Measurement, format_seconds, print_row, run_paulimesh

EAGLE_QUBIT_COUNT = 127
EAGLE_ROW_RANGES = [(0, 13), (18, 32), (37, 51), (56, 70), (75, 89), (94, 108), (113, 126)]
# The first of four bridge qubits, and its neighbors in the rows above and below.
EAGLE_BRIDGES = [(14, 0, 18), (33, 20, 39), (52, 37, 56), (71, 58, 77), (90, 75, 94), (109, 96, 114)]
KICK_COUNT = 5

HUBBARD_SIZE = 6
HUBBARD_INTERACTION = 2.0
HUBBARD_TIME_STEP = 0.1
HUBBARD_STEP_COUNT = 20
PUBLISHED_HUBBARD_CUTOFF = 1e-5
# The first steps show that both programs run the same circuit. Truncation errors dominate the last ones.
HUBBARD_CHECKED_STEP_COUNT = 4
HUBBARD_TOLERANCE_FACTOR = 20  # Of the cutoff.


@dataclass(frozen=True)
class KickedIsingCase:
    name: str
    observable: str
    exact_values: dict[int, float]  # By the kick angle, in units of pi / 32.
    cutoff: float
    tolerance: float
    has_final_kick: bool = False


def format_weight_17_observable(single_letter: str, outer_letter: str) -> str:
    qubits_by_letter = {
        "X": [37, 41, 52, 56, 57, 58, 62, 79],
        single_letter: [75],
        outer_letter: [38, 40, 42, 63, 72, 80, 90, 91],
    }
    return " ".join(f"{letter}{qubit}" for letter, qubits in qubits_by_letter.items() for qubit in qubits)


KICKED_ISING_CASES = [
    # From benchmarks/python/deep_trotter of github.com/lkdvos/paulistrings-rs.
    KickedIsingCase("Z62", "Z62", {7: 0.655563050749, 10: 0.238477118019}, 0, 1e-11),
    # Fig. 3c of Kim et al. From Begusic, Gray and Chan, arXiv:2308.05077: github.com/tbegusic/arxiv-2308.05077-data.
    KickedIsingCase("weight 17", format_weight_17_observable("Y", "Z"), {12: -0.133407635566}, 1e-4, 0.002),
    # Fig. 4a of Kim et al. From Liao, Wang, Zhou, Zhang and Xiang, arXiv:2308.03082: github.com/navyTensor/PEPO.
    KickedIsingCase(
        "weight 17, final kick",
        format_weight_17_observable("Z", "Y"),
        {12: -0.065146237814, 13: -0.221619809868, 14: -0.516401633189, 15: -0.848625358611},
        1e-4,
        0.002,
        has_final_kick=True,
    ),
]


def list_eagle_bonds() -> list[Bond]:
    bonds = [(qubit, qubit + 1) for first, last in EAGLE_ROW_RANGES for qubit in range(first, last)]
    for bridge, *neighbors in EAGLE_BRIDGES:
        bonds += [(neighbor + 4 * index, bridge + index) for neighbor in neighbors for index in range(4)]
    return bonds


def build_kicked_ising_job(case: KickedIsingCase, kick_angle: float) -> Json:
    kicks = [make_rotation("X", [qubit], kick_angle) for qubit in range(EAGLE_QUBIT_COUNT)]
    couplings = [make_rotation("ZZ", bond, -math.pi / 2) for bond in list_eagle_bonds()]
    layers = [kicks, couplings] * KICK_COUNT + [kicks] * case.has_final_kick
    return make_job(layers, 1, case.observable, "0" * EAGLE_QUBIT_COUNT) | {"truncation": {"cutoff": case.cutoff}}


def build_hubbard_job(cutoff: float) -> Json:
    """The gates are the Majorana monomials of H, ordered by their length and then by their highest modes."""
    site_count = HUBBARD_SIZE**2
    bonds = list_spin_bonds(list_square_bonds(HUBBARD_SIZE), site_count)
    interaction_angle = HUBBARD_INTERACTION * HUBBARD_TIME_STEP / 2
    gates = []
    for mode in range(2 * site_count):
        hops = [make_hopping_gates(bond, -HUBBARD_TIME_STEP) for bond in bonds if bond[1] == mode]
        gates += [hop[index] for index in range(2) for hop in hops]
        gates.append(make_rotation("Z", [mode], -interaction_angle))
    gates += [make_rotation("ZZ", [site, site + site_count], interaction_angle) for site in range(site_count)]
    state = "10" * (site_count // 2) + "0" * site_count
    return make_job([gates], HUBBARD_STEP_COUNT, f"Z{site_count - 1}", state) | {"truncation": {"cutoff": cutoff}}


def measure_processor_time(run_process: Callable[[], Measurement]) -> tuple[Measurement, Measurement]:
    """Return the measurement, and a copy whose seconds are the processor time of the whole process."""
    start = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    measurement = run_process()
    return measurement, replace(measurement, seconds=sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start)


def print_header(titles: list[str]) -> None:
    print()
    print_row(titles)
    print_row(["---"] * len(titles))


def check_kicked_ising(arguments: argparse.Namespace, job_path: Path) -> list[str]:
    """Print the table, and return the failed checks."""
    print_header(["Observable", "Angle", "Cutoff", "Value", "Published", "Error", "Terms", "Seconds"])
    failures = []
    for case in KICKED_ISING_CASES:
        for angle_index, exact_value in case.exact_values.items():
            job_path.write_text(json.dumps(build_kicked_ising_job(case, angle_index * math.pi / 32)))
            run, _ = run_paulimesh(arguments.binary, job_path, arguments.threads)
            error = abs(run.values[-1] - exact_value)
            cells = [case.name, f"{angle_index} pi/32", f"{case.cutoff:g}", f"{run.values[-1]:.6f}"]
            print_row([*cells, f"{exact_value:.6f}", f"{error:.1e}", f"{run.term_count:,}", f"{run.seconds:.2f}"])
            if not error <= case.tolerance:
                failures.append(f"{case.name} at {angle_index} pi/32: the error {error:g} exceeds {case.tolerance:g}")
    return failures


def compare_hubbard(arguments: argparse.Namespace, job_path: Path) -> list[str]:
    """Print the table, and return the failed checks."""
    job_path.write_text(json.dumps(build_hubbard_job(arguments.hubbard_cutoff)))
    programs = {"paulimesh": lambda: run_paulimesh(arguments.binary, job_path, arguments.threads)[0]}
    if not arguments.no_peer:
        programs["monoprop"] = lambda: run_monoprop(job_path, arguments.threads, ("--majorana",))
    rounds = [[measure_processor_time(run) for run in programs.values()] for _ in range(arguments.repeats)]
    print_header(["Program", "Value", "Terms", "Peak MiB", "Seconds", "Processor seconds"])
    for name, pairs in zip(programs, zip(*rounds, strict=True), strict=True):
        run = pairs[0][0]
        cells = [name, f"{run.values[-1]:.6f}", f"{run.term_count:,}", f"{run.peak_memory_bytes >> 20:,}"]
        print_row(cells + [format_seconds(list(runs)) for runs in zip(*pairs, strict=True)])
    if arguments.no_peer:
        return []
    (own_run, _), (peer_run, _) = rounds[0]
    differences = [abs(own - peer) for own, peer in zip(own_run.values, peer_run.values, strict=True)]
    print(f"\nLargest difference between the values of a step: {max(differences):.1e}")
    difference = max(differences[:HUBBARD_CHECKED_STEP_COUNT])
    tolerance = HUBBARD_TOLERANCE_FACTOR * arguments.hubbard_cutoff
    return [] if difference <= tolerance else [f"hubbard: the difference {difference:g} exceeds {tolerance:g}"]


def main() -> None:
    cases = {"kicked_ising": check_kicked_ising, "hubbard": compare_hubbard}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+", choices=list(cases))
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--repeats", type=int, default=3, help="alternating runs of the Hubbard case")
    parser.add_argument("--hubbard-cutoff", type=float, default=PUBLISHED_HUBBARD_CUTOFF)
    parser.add_argument("--no-peer", action="store_true", help="do not run monoprop")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        failures = [text for name in arguments.cases for text in cases[name](arguments, Path(directory) / "job.json")]
    if failures:
        sys.exit("\n".join(failures))


if __name__ == "__main__":
    main()
