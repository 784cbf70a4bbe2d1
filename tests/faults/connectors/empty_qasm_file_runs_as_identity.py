# Bug 79: fixed
"""An OpenQASM file that is empty, or ends after its header, is accepted as the identity on any number of qubits.

Such a file is what a failed export leaves. Its registers total 0 qubits, not the job's `qubits`, and yet the job
succeeds with the values of the initial state. With --control, the file ends after a register of the wrong size, which
is refused.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

HEADER = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n'
texts = [HEADER + "qreg q[1];\n"] if "--control" in sys.argv else ["", HEADER]
accepted_count = 0
with tempfile.TemporaryDirectory() as directory:
    job_path = Path(directory, "job.json")
    job_path.write_text(
        json.dumps(
            {
                "qubits": 3,
                "circuit": {"qasm": "step.qasm"},
                "initial_states": ["000"],
                "observable": [{"pauli": "Z0", "coefficient": 1}],
                "truncation": {"cutoff": 0},
            }
        )
    )
    for text in texts:
        Path(directory, "step.qasm").write_text(text)
        process = subprocess.run(
            [os.environ["PAULIMESH_BINARY"], "run", job_path, "--quiet", "--threads", "1"],
            capture_output=True,
            text=True,
            timeout=60,
        )
        accepted_count += process.returncode != 2
        outcome = json.loads(process.stdout)["points"][0]["values"] if process.returncode == 0 else ""
        print(
            f"file {text!r}: exit code {process.returncode}, values {outcome}, standard error "
            f"{process.stderr.strip()!r}"
        )
sys.exit(1 if accepted_count else 0)
