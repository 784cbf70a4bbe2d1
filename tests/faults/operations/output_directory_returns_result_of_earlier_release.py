# Bug 243: fixed
"""After an upgrade, `submit --output-directory` into a new directory delivers the earlier release's wrong result.

The changelog says to run jobs on a periodic triangular lattice of extent 2 again. The request id depends only on the
file's name and text, so the command reattaches to the job of 34befef, and writes its values with exit code 0 and no
message. The values must equal those of `run`.

Needs PAULIMESH_34BEFEF_BINARY. With --control, the second command has another --request-id.
"""

import json
import os
import sys

from deployment_helpers import BINARY, IS_CONTROL, Deployment, run_binary

job = {
    "model": {
        "type": "heisenberg",
        "lattice": "triangular",
        "size": [2, 2],
        "boundary": "periodic",
        "time_step": 0.1,
        "steps": 3,
    },
    "initial_states": ["0110"],
    "observable": {"quantity": "energy"},
    "truncation": {"cutoff": 0},
}
with Deployment(machine_count=1, etcd_count=1, binary=os.environ["PAULIMESH_34BEFEF_BINARY"]) as deployment:
    client, job_path = deployment.client, deployment.directory / "triangular.json"
    job_path.write_text(json.dumps(job))
    assert deployment.start_cluster()
    assert client.run_command("submit", job_path, "--output-directory", deployment.directory / "first").returncode == 0
    deployment.stop_cluster()

    deployment.binary = client.binary = BINARY
    assert deployment.start_cluster()
    options = ["--request-id", "upgraded"] if IS_CONTROL else []
    output_directory = deployment.directory / "second"
    process = client.run_command("submit", job_path, "--output-directory", output_directory, *options)
    print(f"submit exits with {process.returncode}: {process.stderr!r}")
    assert process.returncode == 0
    actual = json.loads((output_directory / job_path.name).read_text())["points"][0]["values"][0][-1]
    expected = json.loads(run_binary("run", job_path, "--quiet").stdout)["points"][0]["values"][0][-1]
print(f"the energy is {actual:.4f}, and that of `run` is {expected:.4f}")
sys.exit(0 if actual == expected else 1)
