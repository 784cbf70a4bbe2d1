"""Times each Python interface beside the binary alone on the same job, and prints a Markdown table."""

import argparse
import io
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import numpy as np
from matplotlib import pyplot as plt
from openfermion import QubitOperator
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate, efficient_su2
from qiskit.quantum_info import SparseObservable, SparsePauliOp
from qiskit.synthesis import LieTrotter

import paulimesh
from paulimesh.command import encode_json
from paulimesh.estimator import Estimator
from paulimesh.plots import plot_summary
from paulimesh_executable import find_binary

# A description, the call to time, and the equivalent job.
Case = tuple[str, Callable[[], object], dict[str, Any]]

LATTICE_SIZE = 12
SITE_COUNT = LATTICE_SIZE**2


def measure_milliseconds(functions: list[Callable[[], object]], repeat_count: int) -> list[str]:
    """Call the functions alternately, and return the median and the range for each."""
    samples: list[list[float]] = [[] for _ in functions]
    for _ in range(repeat_count):
        for function, times in zip(functions, samples, strict=True):
            start = time.perf_counter()
            function()
            times.append(1000 * (time.perf_counter() - start))
    return [f"{statistics.median(times):,.0f} ({min(times):,.0f}-{max(times):,.0f})" for times in samples]


def list_hubbard_terms() -> list[tuple[str, list[int], float]]:
    """Return the 1,200 terms of the 12x12 Hubbard Hamiltonian in Trotter order."""
    terms = []
    for stride, parity in ((1, 0), (1, 1), (LATTICE_SIZE, 0), (LATTICE_SIZE, 1)):
        for qubit in range(2 * SITE_COUNT):
            coordinate = qubit // stride % LATTICE_SIZE
            if coordinate % 2 == parity and coordinate + 1 < LATTICE_SIZE:
                qubits = list(range(qubit, qubit + stride + 1))
                terms += [(letter + "Z" * (stride - 1) + letter, qubits, -0.5) for letter in "XY"]
    return terms + [("ZZ", [site, SITE_COUNT + site], 1.0) for site in range(SITE_COUNT)]


def build_hubbard_circuit() -> QuantumCircuit:
    circuit = QuantumCircuit(2 * SITE_COUNT)
    circuit.x([site + SITE_COUNT * (sum(divmod(site, LATTICE_SIZE)) % 2) for site in range(SITE_COUNT)])
    hamiltonian = SparsePauliOp.from_sparse_list(list_hubbard_terms(), circuit.num_qubits)
    step = PauliEvolutionGate(hamiltonian, 0.05, synthesis=LieTrotter(reps=2))
    for _ in range(40):
        circuit.append(step, circuit.qubits)
    return circuit


def build_ising_circuit(step_count: int, time_step: Any = 0.002) -> QuantumCircuit:
    """Return a ring of 100 qubits with 300 gates in each step."""
    circuit = QuantumCircuit(100)
    for _ in range(step_count):
        for qubit in [*range(0, 100, 2), *range(1, 100, 2)]:
            circuit.rzz(2 * time_step, qubit, (qubit + 1) % 100)
        circuit.rx(2 * time_step, circuit.qubits)
        circuit.rz(time_step, circuit.qubits)
    return circuit


def list_cases(threads: int) -> Iterator[Case]:
    def create_case(description: str, *arguments: Any, **options: Any) -> Case:
        build_job = partial(paulimesh.build_job, *arguments, **options)
        return description, lambda: paulimesh.run(build_job(), threads=threads, progress=False).values, build_job()

    generator = np.random.default_rng(1)
    small_circuit = build_ising_circuit(1)
    yield create_case("Qiskit, 300 gates", small_circuit, "Z50", cutoff=1e-6)
    yield create_case("Qiskit, 96,000 standard gates", build_ising_circuit(320), "Z50", cutoff=1e-6)
    symbolic_circuit = build_ising_circuit(320, Parameter("t"))
    yield create_case("Qiskit, 96,000 gates with expressions", symbolic_circuit, "Z50", cutoff=1e-6, parameters=[0.002])
    yield create_case("Qiskit, 96,000 Hubbard rotations", build_hubbard_circuit(), "Z78", cutoff=1e-4)
    yield create_case("OpenQASM 3, 300 gates", qasm3.dumps(small_circuit), "Z50", cutoff=1e-6)
    yield create_case("OpenQASM 3, 96,000 gates", qasm3.dumps(build_ising_circuit(320)), "Z50", cutoff=1e-6)

    terms = [
        ("".join(generator.choice(list("XYZ"), 4)), sorted(generator.choice(100, 4, replace=False).tolist()), value)
        for value in generator.normal(size=100_000).tolist()
    ]
    qubit_operator = QubitOperator()
    qubit_operator.terms = {tuple(zip(qubits, letters, strict=True)): value for letters, qubits, value in terms}
    observables = [library.from_sparse_list(terms, 100) for library in (SparsePauliOp, SparseObservable)]
    for observable in [*observables, qubit_operator]:
        yield create_case(f"`{type(observable).__name__}`, 1e5 terms", small_circuit, observable, cutoff=1e-3)

    ansatz = efficient_su2(10, reps=1, entanglement="linear")
    energy = SparsePauliOp.from_sparse_list([("ZZ", [qubit, qubit + 1], 1) for qubit in range(9)], 10)
    points = generator.uniform(-0.3, 0.3, (1000, ansatz.num_parameters))
    estimator = Estimator(cutoff=1e-4, threads=threads)

    def run_estimator(values: Any) -> object:
        return estimator.run([(ansatz, energy, values)]).result()

    for description, values in (("1 point", points[0]), ("1,000 points", points)):
        case = create_case(f"Sweep of 40 parameters, {description}", ansatz, energy, cutoff=1e-4, parameters=values)
        yield case
        yield f"`Estimator`, {description}", partial(run_estimator, values), case[2]

    for qubit_count in (10, 250):
        ansatz = efficient_su2(qubit_count, reps=1, entanglement="pairwise")
        values = generator.uniform(-0.3, 0.3, ansatz.num_parameters)
        bonds = {f"Z{qubit} Z{qubit + 1}": 1.0 for qubit in range(qubit_count - 1)}
        job = paulimesh.build_job(ansatz, bonds, cutoff=1e-4, parameters=values, gradient=True)
        objective = paulimesh.Objective(job, threads=threads)
        yield f"`Objective` call, {len(values):,} parameters", partial(objective, values), job


def convert_to_dataframe(document: Any) -> None:
    paulimesh.Result(document).to_dataframe()


def save_plot(document: Any) -> None:
    plot_summary(paulimesh.Result(document)).savefig(io.BytesIO())
    plt.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--filter", default="", help="time only the cases whose description contains this text")
    arguments = parser.parse_args()
    print("| Input | From Python, ms | Binary alone, ms |\n|---|---|---|")
    for description, function, job in list_cases(arguments.threads):
        if arguments.filter not in description:
            continue
        with tempfile.NamedTemporaryFile(buffering=0) as job_file:
            job_file.write(encode_json(job))
            command = [find_binary(), "run", job_file.name, f"--threads={arguments.threads}"]
            run_binary = partial(subprocess.run, command, capture_output=True, check=True)
            rows = {description: measure_milliseconds([function, run_binary], arguments.repeats)}
        if description.startswith("Sweep"):
            document = paulimesh.run(job, threads=arguments.threads).document
            for name, consume_document in (("`to_dataframe`", convert_to_dataframe), ("PNG plot", save_plot)):
                times = measure_milliseconds([partial(consume_document, document)], arguments.repeats)
                rows[f"{name} of that result"] = [*times, ""]
        for name, times in rows.items():
            print(f"| {name} | {' | '.join(times)} |", flush=True)


if __name__ == "__main__":
    main()
