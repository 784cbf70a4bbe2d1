# Bug 51: fixed
"""After an upgrade from 313fcf2, `export` silently writes other terms for some stored operators of OpenQASM 3 jobs.

A stored term is relative to the Clifford frame that its job compiles to, and `export` compiles the stored text again
with the current reader. The reader's corrections since 313fcf2 (a file's own `cx`, `uint[64]`, bits cast to an angle)
do not depend on the job's arithmetic version, so the frame differs. The export has exit code 0, and is neither the
stored operator nor that of the corrected circuit.

With --control, the machines restart in turn with 313fcf2 instead of the current release.
"""

import json
import os
import sys

from deployment_helpers import BINARY, IS_CONTROL, Deployment, run_binary, wait_until

PREVIOUS_BINARY = os.path.abspath(os.environ["PAULIMESH_313FCF2_BINARY"])
BODY = "rx(0.3) q[0]; cx q[0], q[1]; ry(0.4) q[1]; cx q[1], q[2]; rz(0.5) q[2]; rx(0.7) q[2]; ry(0.2) q[0];"
SOURCES = {
    "plain": f"qubit[3] q; {BODY} {BODY}",
    "own_cx": f"gate cx a, b {{ ctrl @ U(pi, 0, -pi) a, b; }} qubit[3] q; {BODY} {BODY}",
    "uint64": f"qubit[3] q; {BODY} uint[64] u = -1; if (u > 0) {{ h q[1]; }} {BODY}",
    "bits_to_angle": f'qubit[3] q; {BODY} bit[2] c = "10"; angle[2] a = angle[2](c); rx(a) q[1]; {BODY}',
}
jobs = {
    name: {
        "qubits": 3,
        "circuit": {"qasm_source": "OPENQASM 3.0; " + source},
        "initial_states": ["000"],
        "observable": [{"pauli": "Z1", "coefficient": 1}],
        "truncation": {"cutoff": 0},
        "checkpoint": {"keep_operator": True},
    }
    for name, source in SOURCES.items()
}


def parse_terms(process):
    return process.returncode == 0 and {
        (letters, *qubits): value for letters, qubits, value in json.loads(process.stdout)["terms"]
    }


def compute_max_difference(first, second):
    return max(abs(first.get(key, 0) - second.get(key, 0)) for key in first | second)


with Deployment(binary=PREVIOUS_BINARY) as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    job_ids = dict(zip(jobs, client.compute_results(jobs.values()), strict=False))
    stored_terms = {name: parse_terms(client.run_command("export", job_id)) for name, job_id in job_ids.items()}
    client.binary = PREVIOUS_BINARY if IS_CONTROL else BINARY
    for name in deployment.machines:
        assert client.run_command("drain", name, "--wait").returncode == 0
        deployment.stop_machine(name)
        deployment.start_machine(name, binary=client.binary)
        assert deployment.wait_for_vote(name)
        assert client.run_command("undrain", name).returncode == 0
    assert wait_until(lambda: set((client.get_worker_states() or {}).values()) == {"up"}, 30)
    changed_count = 0
    for name, job_id in job_ids.items():
        terms = parse_terms(client.run_command("export", job_id))
        recomputed_terms = parse_terms(run_binary("export", "-", input_text=json.dumps(jobs[name])))
        changed_count += terms != stored_terms[name]
        print(
            f"{name}: "
            + (
                "the export fails"
                if not terms
                else f"largest difference of a coefficient from the earlier export "
                f"{compute_max_difference(terms, stored_terms[name]):.3f}, "
                f"from a new computation {compute_max_difference(terms, recomputed_terms):.3f}"
            )
        )
sys.exit(1 if changed_count else 0)
