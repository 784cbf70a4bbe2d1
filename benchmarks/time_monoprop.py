"""Run a job file in monoprop and print the time spent in its C++ core, as JSON.

The job may use Pauli rotations, parameters, gradients and `max_weight`. The first initial state is used, and it must
consist of 0 and 1. `values` belongs to the first parameter point.
"""

import argparse
import importlib
import json
import os
import resource
import time
from pathlib import Path
from typing import Any

from benchmarks.circuits import Json


class CoreTimer:
    """Replaces a propagator's C++ core, so that the time of monoprop's Python layer is not counted."""

    def __init__(self, core: Any) -> None:
        self._core = core
        self.durations: list[float] = []

    def __getattr__(self, name: str) -> Any:
        member = getattr(self._core, name)
        if not callable(member):
            return member

        def measure_call(*arguments: Any, **options: Any) -> Any:
            start = time.perf_counter()
            try:
                return member(*arguments, **options)
            finally:
                self.durations.append(time.perf_counter() - start)

        return measure_call


class PeerJob:
    """A job file in monoprop's types."""

    def __init__(self, job: Json, is_majorana: bool, inline_width: int) -> None:
        self._monoprop = importlib.import_module("monoprop")
        self._job = job
        self._is_majorana = is_majorana
        self._inline_width = inline_width
        self._set_qubits = [qubit for qubit, digit in enumerate(job["initial_states"][0]) if int(digit)]
        self._rotations = [gate for layer in job["circuit"]["layers"] for gate in layer]
        self._gates = [self._monoprop.ExpGate(self._convert_terms({gate["pauli"]: 1.0})) for gate in self._rotations]
        self._observable = self._convert_terms({term["pauli"]: term["coefficient"] for term in job["observable"]})

    def run_point(self, point: dict[str, float]) -> Json:
        # A monoprop gate is exp(+i x P), and ours is exp(-i angle P / 2).
        exponents = [
            -0.5 * (point[gate["parameter"]] * gate.get("scale", 1) if "parameter" in gate else gate["angle"])
            for gate in self._rotations
        ]
        circuit = self._monoprop.Circuit(
            gates=self._gates, parameters=exponents, initial_state=self._set_qubits, system_size=self._job["qubits"]
        )
        propagator = self._make_propagator()
        timer = propagator._simulator = CoreTimer(propagator._simulator)
        values = []
        if self._job.get("gradient"):
            propagator.build_graph(circuit)
            value, _ = propagator.expectation_value_and_gradient(exponents)
            values.append(value)
        else:
            while len(values) < self._job["circuit"].get("repeat", 1):
                propagator.propagate(circuit)
                values.append(propagator.expectation_value())
        return {"seconds": sum(timer.durations), "term_count": propagator.size(), "values": values}

    def _convert_terms(self, coefficients: dict[str, float]) -> Any:
        terms = {}
        for text, coefficient in coefficients.items():
            letters, qubits = zip(*((factor[0], int(factor[1:])) for factor in text.split()), strict=True)
            terms[self._monoprop.Pauli("".join(letters), qubits)] = coefficient
        operator = self._monoprop.PauliOperator(terms, self._job["qubits"])
        return operator.get_majorana_operator() if self._is_majorana else operator

    def _make_propagator(self) -> Any:
        # monoprop sizes its inline keys from the constructor's length limit, which is raised afterwards.
        truncation = self._job["truncation"]
        if self._is_majorana:
            propagator_type = self._monoprop.MajoranaPropagator
            inline_length, max_length = self._inline_width, 2 * self._job["qubits"]
        else:
            propagator_type = self._monoprop.PauliPropagator
            max_length = truncation.get("max_weight", self._job["qubits"])
            inline_length = min(self._inline_width // 2, max_length)
        propagator = propagator_type(
            self._observable, self._set_qubits, cutoff=inline_length, lower_atol=truncation["cutoff"]
        )
        propagator.cutoff = max_length
        return propagator


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("--threads", type=int, required=True)
    parser.add_argument("--majorana", action="store_true", help="use MajoranaPropagator, for fermionic circuits")
    parser.add_argument("--inline-width", type=int, default=32, help="key positions that monoprop stores inline")
    arguments = parser.parse_args()
    # These take effect only before monoprop is imported.
    os.environ.update(monoprop_NUM_THREADS=str(arguments.threads), OPENBLAS_NUM_THREADS="1")

    job = json.loads(arguments.job.read_text())
    peer_job = PeerJob(job, arguments.majorana, arguments.inline_width)
    runs = [peer_job.run_point(point) for point in job.get("parameters", [{}])]
    summary = {
        "seconds": sum(run["seconds"] for run in runs),
        "term_count": max(run["term_count"] for run in runs),
        "peak_memory_bytes": 1024 * resource.getrusage(resource.RUSAGE_SELF).ru_maxrss,
        "values": runs[0]["values"],
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    main()
