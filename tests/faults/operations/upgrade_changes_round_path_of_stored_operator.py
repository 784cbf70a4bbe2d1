# Bug 164: fixed
"""After an upgrade from 34befef (arithmetic 3), `export` of a kept XXZ operator silently writes other terms.

`export` compiles the stored job again. Commit e17e51b changed the choice of streamed orbits for every arithmetic
version, so a job that 34befef stored with a group of order 4 in an alternative basis now compiles to the trivial group
in the original basis. The stored keys are decoded with the wrong basis and without their images.

With --control, the machines restart in turn with 34befef instead of the current release.
"""

import json
import os
import sys

from deployment_helpers import BINARY, IS_CONTROL, Deployment, wait_until

PREVIOUS_BINARY = os.path.abspath(os.environ["PAULIMESH_34BEFEF_BINARY"])


def build_job(**model_fields):
    return {
        "model": {"type": "heisenberg", "size": [4, 4], "coupling": [0.288, 0.288, 1], **model_fields},
        "observable": {"quantity": "spin_correlation", "sites": [[1, 1], [1, 2]]},
        "initial_states": ["neel"],
        "truncation": {"cutoff": 1e-3},
        "checkpoint": {"keep_operator": True},
    }


def build_ramp_job(time_step, step_count=8):
    """Returns an XXZ circuit on 4x4 sites whose field rises with each step."""
    bond_sets = [
        [(4 * row + column, 4 * row + column + 1) for row in range(4) for column in range(start, 3, 2)]
        for start in (0, 1)
    ]
    bond_sets += [
        [(4 * row + column, 4 * row + column + 4) for row in range(start, 3, 2) for column in range(4)]
        for start in (0, 1)
    ]
    layers = []
    for step in range(step_count):
        layers += [
            [
                {"pauli": f"{letter}{first} {letter}{second}", "angle": coupling * time_step / 2}
                for first, second in bonds
                for letter, coupling in zip("XYZ", (0.288, 0.288, 1), strict=True)
            ]
            for bonds in bond_sets
        ]
        layers.append([{"pauli": f"Z{qubit}", "angle": -(0.2 + 0.1 * step) * time_step} for qubit in range(16)])
    return {
        "qubits": 16,
        "circuit": {"layers": layers},
        "observable": [{"pauli": "Z5 Z6", "coefficient": 1}],
        "initial_states": ["0101101001011010"],
        "truncation": {"cutoff": 1e-3},
        "checkpoint": {"keep_operator": True},
    }


def parse_terms(process):
    terms = json.loads(process.stdout)["terms"] if process.returncode == 0 else []
    return {(letters, *qubits): value for letters, qubits, value in terms}


JOBS = {
    "ramp, time_step 0.182": build_ramp_job(0.182),
    "ramp, time_step 0.3": build_ramp_job(0.3),
    "constant field": build_job(field=0.5, time_step=0.36, steps=3),
}

with Deployment(binary=PREVIOUS_BINARY) as deployment:
    client = deployment.client
    assert deployment.start_cluster()
    job_ids = dict(zip(JOBS, client.compute_results(JOBS.values()), strict=True))
    stored_terms = {name: parse_terms(client.run_command("export", job_id)) for name, job_id in job_ids.items()}
    assert all(stored_terms.values())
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
        process = client.run_command("export", job_id)
        terms, expected = parse_terms(process), stored_terms[name]
        changed_count += terms != expected
        difference = max(abs(terms.get(key, 0) - expected.get(key, 0)) for key in terms | expected)
        print(
            f"{name}: exit code {process.returncode}, {len(terms)} terms for {len(expected)}, "
            f"largest difference of a coefficient {difference:.3f}"
        )
sys.exit(1 if changed_count else 0)
