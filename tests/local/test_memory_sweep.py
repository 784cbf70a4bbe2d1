"""A job of any size around the memory limit succeeds or is refused."""

import json
import subprocess

import pytest


@pytest.mark.large
def test_hamiltonian_of_each_size_succeeds_or_is_refused(binary):
    exit_codes = set()
    for term_count in range(10_000, 130_000, 4_000):
        terms = [
            {"pauli": f"Z{index % 60} Z{60 + index // 60 % 60} Z{120 + index // 3600}", "coefficient": 1e-3}
            for index in range(term_count)
        ]
        job = {
            "model": {"type": "hamiltonian", "qubits": 160, "terms": terms, "time_step": 0.1, "steps": 1},
            "initial_states": ["0" * 160],
            "observable": [{"pauli": "Z0", "coefficient": 1}],
            "truncation": {"cutoff": 1e-3},
        }
        command = [binary, "run", "-", "--threads", "1", "--memory", "64MiB"]
        exit_codes.add(subprocess.run(command, input=json.dumps(job).encode(), capture_output=True).returncode)
    assert exit_codes == {0, 3}
