"""Valid jobs with short files that are large in something other than their term count."""

import random


def make_small_job(qubit_count, circuit, **fields):
    return {
        "qubits": qubit_count,
        "circuit": circuit,
        "initial_states": ["0" * qubit_count],
        "observable": [{"pauli": "Z0", "coefficient": 1}],
        "truncation": {"cutoff": 1e-9},
        **fields,
    }


def make_long_job(repeat, point_count=1, **fields):
    """Return a job with two terms whose result has `repeat` steps for each point."""
    circuit = {"layers": [[{"pauli": "X0", "parameter": "a"}]], "repeat": repeat}
    return make_small_job(2, circuit, parameters=[{"a": (index + 1) / 1e3} for index in range(point_count)], **fields)


def make_many_step_job(**fields):
    layers = [[{"pauli": "XZ"[index % 2] + "0", "angle": 0.1}] for index in range(400)]
    return make_small_job(1, {"layers": layers, "repeat": 1_000_000}, **fields)


def make_many_gate_job(depth=21):
    """Return OpenQASM that expands to 2**(depth + 1) rotations."""
    lines = ["OPENQASM 2.0;", "qreg q[2];", "gate g0 a,b { rx(0.1) a; rzz(0.2) a,b; }"]
    lines += [f"gate g{level} a,b {{ g{level - 1} a,b; g{level - 1} b,a; }}" for level in range(1, depth + 1)]
    return make_small_job(2, {"qasm_source": "\n".join([*lines, f"g{depth} q[0],q[1];"])})


def make_long_string_job(qubit_count=1000):
    generator = random.Random(1)
    strings = [" ".join(f"{generator.choice('XYZ')}{qubit}" for qubit in range(qubit_count)) for _ in range(120)]
    circuit = {"gates": [{"pauli": pauli, "angle": 0.6} for pauli in strings]}
    return make_small_job(qubit_count, circuit, truncation={"cutoff": 0})


def make_damping_job(qubit_count=40):
    qubits = list(range(qubit_count))
    circuit = {"gates": [{"noise": "amplitude_damping", "qubits": qubits, "gamma": 0.3}]}
    observable = [{"pauli": " ".join(f"Z{qubit}" for qubit in qubits), "coefficient": 1}]
    return make_small_job(qubit_count, circuit, observable=observable, truncation={"cutoff": 0})


def make_long_tolerance_job():
    job = make_long_job(40_000, accuracy={"tolerance": 1e-3}, checkpoint={"interval_layers": 10_000})
    del job["truncation"]
    return job


def make_many_state_job():
    return make_long_job(20_000, initial_states=["00"] * 2000)
