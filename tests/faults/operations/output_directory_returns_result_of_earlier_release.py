# Bug 243: fixed
"""After an upgrade, `submit --output-directory` into a new directory delivers the earlier release's wrong result.

The changelog says to run some jobs again. The request id depends only on the file's name and text, so the command
reattaches to the earlier job, and writes its values with exit code 0 and no message. The values and the arithmetic
version must equal those of `run`.

Needs PAULIMESH_OTHER_BINARY. With --control, the second command has another --request-id.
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
with Deployment(machine_count=1, etcd_count=1, binary=os.environ["PAULIMESH_OTHER_BINARY"]) as deployment:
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
    documents = [
        json.loads((deployment.directory / name / job_path.name).read_text()) for name in ("first", "second")
    ] + [json.loads(run_binary("run", job_path, "--quiet").stdout)]
earlier, actual, expected = [
    (document["arithmetic_version"], document["points"][0]["values"]) for document in documents
]
assert earlier[0] < expected[0], "precondition: the first result has an earlier arithmetic version"
print(f"the arithmetic version and the values are {actual}, and those of `run` are {expected}")
sys.exit(0 if actual == expected else 1)
