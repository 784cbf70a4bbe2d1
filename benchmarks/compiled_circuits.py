"""Time compiled forms of a 12x12 Hubbard circuit alternately with its plain rotations, and print a Markdown table.

The exit code is 1 if the last value of a compiled form differs from the plain one.
"""

import argparse
import json
import random
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from benchmarks.circuits import Json, compile_rotation, format_pauli, make_hopping_gates, make_job, make_rotation
from benchmarks.measurement import REPOSITORY, Measurement, format_seconds, get_median_seconds, print_row, run_paulimesh
from benchmarks.standard_jobs import build_hubbard

SIZE = 12
MODE_COUNT = 2 * SIZE**2
STEP_COUNT = 20
# Another Jordan-Wigner order changes the order of commuting rotations, and which image of a string stands for its
# orbit. Both change the truncation, whose error is about 1,000 times the cutoff here.
TOLERANCE_PER_CUTOFF = 50


def list_qubits(gate: Json) -> list[int]:
    return [int(factor[1:]) for factor in gate["pauli"].split()]


def reorder_gate(gate: Json, positions: Sequence[int], qubits: Sequence[int]) -> Json:
    """Return `gate` with mode m at `positions[m]` in the Jordan-Wigner order, and position p on `qubits[p]`."""
    modes = list_qubits(gate)
    ends = (positions[modes[0]], positions[modes[-1]])
    if gate["pauli"].startswith("Z"):
        gate = make_rotation("ZZ", ends, gate["angle"])
    else:
        gate = make_hopping_gates(ends, gate["angle"])["XY".index(gate["pauli"][0])]
    letters = "".join(factor[0] for factor in gate["pauli"].split())
    return {**gate, "pauli": format_pauli(letters, (qubits[position] for position in list_qubits(gate)))}


def reorder_job(job: Json, positions: Sequence[int], qubits: Sequence[int]) -> Json:
    layers = [[reorder_gate(gate, positions, qubits) for gate in layer] for layer in job["circuit"]["layers"]]
    digits = {qubits[positions[mode]]: digit for mode, digit in enumerate(job["initial_states"][0])}
    measured_qubit = qubits[positions[list_qubits(job["observable"][0])[0]]]
    return make_job(layers, STEP_COUNT, f"Z{measured_qubit}", "".join(digits[qubit] for qubit in range(MODE_COUNT)))


def replace_layers(job: Json, layers: Sequence[Sequence[Json]]) -> Json:
    return job | {"circuit": {"layers": layers, "repeat": STEP_COUNT}}


def compile_to_ladders(job: Json) -> Json:
    layers = job["circuit"]["layers"]
    return replace_layers(
        job, [[gate for rotation in layer for gate in compile_rotation(rotation)] for layer in layers]
    )


def sort_by_fermionic_swaps(order: list[int], target: Sequence[int]) -> Iterator[list[Json]]:
    """Yield the layers of an odd-even transposition network, which turns `order` into `target` in place."""
    rank = {mode: index for index, mode in enumerate(target)}
    while order != list(target):
        for parity in (0, 1):
            qubits = [
                qubit for qubit in range(parity, MODE_COUNT - 1, 2) if rank[order[qubit]] > rank[order[qubit + 1]]
            ]
            for qubit in qubits:
                order[qubit], order[qubit + 1] = order[qubit + 1], order[qubit]
            yield [{"gate": name, "qubits": [qubit, qubit + 1]} for qubit in qubits for name in ("swap", "cz")]


def compile_to_swap_network(job: Json) -> Json:
    """Return a circuit in which fermionic swaps make every hopping term act on neighboring qubits."""
    identity = list(range(MODE_COUNT))
    order = identity.copy()
    layers: list[list[Json]] = []
    for layer in job["circuit"]["layers"]:
        hopping_modes = [list_qubits(gate) for gate in layer if gate["pauli"].startswith("X")]
        partners = {modes[-1]: modes[0] for modes in hopping_modes}
        layers += sort_by_fermionic_swaps(
            order, [mode for _, mode in sorted((partners.get(m, m), m) for m in identity)]
        )
        positions = sorted(identity, key=order.__getitem__)
        layers.append([reorder_gate(gate, positions, identity) for gate in layer])
    return replace_layers(job, layers)


def format_statement(gate: Json) -> str:
    if "gate" in gate:
        name, qubits = gate["gate"], gate["qubits"]
    else:
        letters = "".join(factor[0] for factor in gate["pauli"].split())
        name, qubits = f"r{letters.lower()}({gate['angle']})", list_qubits(gate)
    return f"{name} {','.join(f'q[{qubit}]' for qubit in qubits)};"


def unroll_to_qasm(job: Json) -> Json:
    """Return the job with all repetitions in one OpenQASM program. Its rotations have names there."""
    header = ["OPENQASM 2.0;", 'include "qelib1.inc";', f"qreg q[{job['qubits']}];"]
    statements = [format_statement(gate) for layer in job["circuit"]["layers"] for gate in layer]
    return job | {"circuit": {"qasm_source": "\n".join(header + statements * job["circuit"]["repeat"])}}


def build_variants() -> dict[str, Json]:
    plain = build_hubbard(STEP_COUNT)
    identity = list(range(MODE_COUNT))
    sites = [divmod(site, SIZE) for site in range(SIZE**2)]
    snake = [row * SIZE + (SIZE - 1 - column if row % 2 else column) for row, column in sites]
    interleaved_snake = [2 * position + spin for spin in (0, 1) for position in snake]
    shuffled = random.Random(1).sample(identity, MODE_COUNT)
    return {
        "plain rotations": plain,
        "CNOT ladders": compile_to_ladders(plain),
        "CNOT ladders, unrolled OpenQASM": unroll_to_qasm(compile_to_ladders(plain)),
        "CNOT ladders, snake order with interleaved spins": compile_to_ladders(
            reorder_job(plain, interleaved_snake, identity)
        ),
        "CNOT ladders, random order": compile_to_ladders(reorder_job(plain, shuffled, identity)),
        "CNOT ladders, qubits relabelled at random": compile_to_ladders(reorder_job(plain, identity, shuffled)),
        "fermionic swaps": compile_to_swap_network(plain),
        "fermionic swaps, unrolled OpenQASM": unroll_to_qasm(compile_to_swap_network(plain)),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cutoff", type=float, default=3e-7, help="default: 3e-7")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each form; default: 3")
    parser.add_argument("--threads", type=int, default=4, help="default: 4")
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build/bin/paulimesh")
    arguments = parser.parse_args()
    variants = build_variants()
    runs: dict[str, list[Measurement]] = {name: [] for name in variants}
    with tempfile.TemporaryDirectory() as directory:
        job_path = Path(directory) / "job.json"
        for _ in range(arguments.repeats):
            for name, job in variants.items():
                job_path.write_text(json.dumps(job | {"truncation": {"cutoff": arguments.cutoff}}))
                runs[name].append(run_paulimesh(arguments.binary, job_path, arguments.threads)[0])

    header = ["circuit", "terms", "seconds", "time ratio", "memory ratio"]
    print_row(header)
    print_row(["---"] * len(header))
    plain_runs = runs["plain rotations"]
    for name, measurements in runs.items():
        time_ratio = get_median_seconds(measurements) / get_median_seconds(plain_runs)
        memory_ratio = measurements[0].peak_memory_bytes / plain_runs[0].peak_memory_bytes
        term_count = f"{measurements[0].term_count:,}"
        print_row([name, term_count, format_seconds(measurements), f"{time_ratio:.2f}", f"{memory_ratio:.2f}"])
    expected = plain_runs[0].values[-1]
    for name, measurements in runs.items():
        if not abs(measurements[0].values[-1] - expected) <= TOLERANCE_PER_CUTOFF * arguments.cutoff:
            sys.exit(f"{name}: value {measurements[0].values[-1]}; expected {expected}")


if __name__ == "__main__":
    main()
