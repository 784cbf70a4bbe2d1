# Bug 77: fixed
"""`submit` sorts the fields of a job that names an OpenQASM file, which changes the order of its parameters.

On a cluster, `Objective` then returns a gradient that is not in the order of `parameter_names`, the columns of
`Result.gradients` are a permutation of the local ones, and the values differ in their last bits from those of
`paulimesh run`. Needs the `paulimesh` Python package.
With --control the same program is given as `qasm_source`.
"""

import random

from client_helpers import IS_CONTROL, LocalCluster, report_verdict

import paulimesh

PROGRAM = """OPENQASM 3.0;
include "stdgates.inc";
input float theta;
input float gamma;
input float beta;
qubit[2] q;
rx(theta + 2 * gamma + 3 * beta) q[0];
cx q[0], q[1];
ry(0.3 * theta + 0.7 * gamma - 1.1 * beta) q[1];
"""

generator = random.Random(1)
with LocalCluster() as cluster:
    program_path = cluster.write_job("ansatz.qasm", PROGRAM)
    job = {
        "qubits": 2,
        "circuit": {"qasm_source": PROGRAM} if IS_CONTROL else {"qasm": str(program_path)},
        "initial_states": ["00"],
        "observable": [{"pauli": "Z1", "coefficient": 1}],
        "truncation": {"cutoff": 0},
        "gradient": True,
        "parameters": [{name: generator.random() for name in ("theta", "gamma", "beta")} for _ in range(20)],
    }
    path = cluster.write_job("job.json", job)
    local_result = paulimesh.run(path, threads=1, progress=False)
    cluster_result = paulimesh.run(path, cluster.config_path, progress=False)
    objectives = [
        paulimesh.Objective(job | {"parameters": job["parameters"][:1]}, source)
        for source in (None, cluster.config_path)
    ]
    local_gradient, cluster_gradient = [objective([0.1, 0.2, 0.3])[1] for objective in objectives]

different_value_count = int((local_result.values != cluster_result.values).sum())
gradient_difference = abs(local_result.gradients - cluster_result.gradients).max()
report_verdict(
    different_value_count > 0 or gradient_difference > 0 or (local_gradient != cluster_gradient).any(),
    f"Objective with parameter_names {objectives[1].parameter_names} returns the gradient {local_gradient} locally and "
    f"{cluster_gradient} on the cluster; "
    f"gradients[0, 0] is {local_result.gradients[0, 0]} locally and {cluster_result.gradients[0, 0]} on the cluster "
    f"(largest difference {gradient_difference:.3g}); {different_value_count} of 20 values differ in their bits",
)
