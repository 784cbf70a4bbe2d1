# Bug 181: fixed
"""`extend` repeats a Qiskit circuit that ends in a measurement, and silently omits the mid-circuit measurements.

Ten times `rx(pi/10); measure` gives -1 instead of 0.605 or a refusal. `build_job(repeat=10)` refuses the circuit, and
so does `extend` for the same circuit in OpenQASM, which --control submits. Needs Qiskit, and the `paulimesh` package on
PYTHONPATH.
"""

import math
import sys

from cluster_helpers import LocalCluster
from qiskit import QuantumCircuit, qasm2

import paulimesh

circuit = QuantumCircuit(1, 1)
circuit.rx(math.pi / 10, 0)
circuit.measure(0, 0)
source = qasm2.dumps(circuit) if "--control" in sys.argv else circuit
with LocalCluster("--workers", "2") as cluster:
    try:
        job = paulimesh.build_job(source, "Z0", cutoff=0, checkpoint={"keep_operator": True})
        handle = paulimesh.submit(job, cluster.directory / "cluster.json")
        handle.result()
        handle.extend(10)
        value = handle.result().values[0, 0, -1]
    except paulimesh.InvalidInputError as error:
        print(f"refused: {error}")
        sys.exit(0)
expected = math.cos(math.pi / 10) ** 10
print(f"value {value:.6f}, expected {expected:.6f} or a refusal")
sys.exit(0 if abs(value - expected) < 1e-9 else 1)
