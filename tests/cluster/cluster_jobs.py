"""Seeded job files, and their reference results from `paulimesh run`."""

import functools
import json
import math
import os
import random
import re
import subprocess
import time
from pathlib import Path

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build/bin/paulimesh"


def get_binary():
    return str(Path(os.environ.get("PAULIMESH_BINARY", DEFAULT_BINARY)).resolve())


@functools.cache
def is_sanitized() -> bool:
    return bool(re.search(rb"__[at]san_init", Path(get_binary()).read_bytes()))


def get_default_qubit_count():
    """Jobs have a sixteenth of the terms under a sanitizer."""
    return 5 if is_sanitized() else 7


def make_chain_job(seed=0, qubit_count=None, repeat=20, cutoff=1e-4, **fields):
    """Return a disordered XYZ chain in a field. Its operator saturates near 4**qubit_count terms."""
    qubit_count = qubit_count or get_default_qubit_count()
    generator = random.Random(seed)
    layers = [
        [
            {"pauli": f"{letter}{qubit} {letter}{qubit + 1}", "angle": generator.uniform(0.1, 0.4)}
            for qubit in range(parity, qubit_count - 1, 2)
            for letter in "XYZ"
        ]
        for parity in (0, 1)
    ]
    layers.append(
        [
            {"pauli": f"{generator.choice('XZ')}{qubit}", "angle": generator.uniform(-0.5, 0.5)}
            for qubit in range(qubit_count)
        ]
    )
    return {
        "qubits": qubit_count,
        "circuit": {"layers": layers, "repeat": repeat},
        "observable": [{"pauli": f"Z{qubit_count // 2}", "coefficient": 1.0}, {"pauli": "X0 X1", "coefficient": -0.5}],
        "initial_states": ["".join(generator.choices("01+-rl", k=qubit_count)) for _ in range(2)],
        "truncation": {"cutoff": cutoff},
        **fields,
    }


def make_gradient_job(seed=0, point_count=2, **arguments):
    """Return a chain job whose field angles are parameters, with a gradient at `point_count` points."""
    job = make_chain_job(seed, **arguments)
    field_layer = job["circuit"]["layers"][-1]
    for index, gate in enumerate(field_layer):
        gate["scale"] = gate.pop("angle")
        gate["parameter"] = f"field_{index}"
    generator = random.Random(seed)
    points = [{gate["parameter"]: generator.uniform(0.5, 1.5) for gate in field_layer} for _ in range(point_count)]
    return {**job, "parameters": points, "gradient": True}


def make_quench_job(step_count, qubit_count, **model_fields):
    """Return a 4x4 Hubbard quench, which stores orbits, with about the terms of a chain job on `qubit_count` qubits."""
    model = {"type": "hubbard", "size": [4, 4], "interaction": 4, "time_step": 0.06, "steps": step_count}
    return {
        "model": model | model_fields,
        "observable": [{"pauli": "Z5", "coefficient": 1.0}],
        "truncation": {"cutoff": 0.03 / 2**qubit_count},
    }


def make_ring_gradient_job(repeat, qubit_count):
    """Return the gradient of a kicked Ising ring's magnetization, which has the symmetries of the ring."""
    qubits = range(qubit_count + 1)
    layers = [
        [{"pauli": f"Z{qubit} Z{(qubit + 1) % len(qubits)}", "parameter": "coupling"} for qubit in qubits],
        [{"pauli": f"X{qubit}", "parameter": "kick"} for qubit in qubits],
        [{"pauli": f"Z{qubit}", "angle": 0.4} for qubit in qubits],
    ]
    return {
        "qubits": len(qubits),
        "circuit": {"layers": layers, "repeat": repeat},
        "observable": [{"pauli": f"Z{qubit}", "coefficient": 1.0} for qubit in qubits],
        "initial_states": ["1".ljust(len(qubits), "0")],
        "truncation": {"cutoff": 1e-4},
        "parameters": [{"coupling": 0.6, "kick": 0.5}],
        "gradient": True,
    }


def distribute_job(job, worker_count, interval_layers=15):
    """Return `job` spread over `worker_count` workers, with frequent checkpoints."""
    return {
        **job,
        "resources": {**job.get("resources", {}), "workers": worker_count},
        "checkpoint": {**job.get("checkpoint", {}), "interval_layers": interval_layers},
    }


def remove_capacity(job):
    return {**job, "resources": {key: value for key, value in job["resources"].items() if key != "partition_capacity"}}


@functools.cache
def run_job_text(text):
    command = [get_binary(), "run", "-", "--threads", "1", "--quiet"]
    process = subprocess.run(command, input=text, capture_output=True, text=True, timeout=900, check=False)
    if process.returncode not in (0, 3):
        raise RuntimeError(f"paulimesh run exited with {process.returncode}: {process.stderr}")
    return process.stdout


def compute_reference(job):
    """Return the result of `job` in one process and one thread, without the fields that only concern a cluster."""
    local_job = {key: value for key, value in job.items() if key not in ("name", "checkpoint")}
    local_job["resources"] = {key: value for key, value in job.get("resources", {}).items() if key != "workers"}
    return json.loads(run_job_text(json.dumps(local_job, sort_keys=True)))


@functools.cache
def measure_repetition_seconds():
    repeat = 40
    start_time = time.monotonic()
    compute_reference(make_chain_job(seed=-1, repeat=repeat))
    return (time.monotonic() - start_time) / repeat


def choose_repeat(seconds):
    """Return the repetitions for which a chain job computes about `seconds` with this binary, so a fault can hit it."""
    return max(60, 20 * math.ceil(seconds / measure_repetition_seconds() / 20))
