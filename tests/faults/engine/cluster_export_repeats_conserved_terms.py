# Bug 48: fixed
"""`paulimesh export ID` writes the conserved terms of the observable once for each slice of the saved operator.

The job is a Hubbard quench of the mean double occupancy on three workers. Its single-Z terms are conserved as a sum, so
the engine keeps them outside the stored operator. The export lists each of them three times, and the exported operator
no longer has the result's value, term count or norm. `--control` sets `"symmetry": false`, which stores those terms.
"""

import collections
import json
import math
import subprocess
import sys

from cluster_helpers import BINARY, LocalCluster

SITE_COUNT = 16
UP_SITES, DOWN_SITES = [0, 2, 5, 7, 8], [0, 3, 6, 9]


def main():
    job = {
        "model": {
            "type": "hubbard",
            "size": [4, 4],
            "boundary": "periodic",
            "interaction": 4,
            "time_step": 0.05,
            "steps": 3,
            "occupations": {"up": UP_SITES, "down": DOWN_SITES},
        },
        "observable": {"quantity": "double_occupancy"},
        "truncation": {"cutoff": 1e-3},
        "symmetry": "--control" not in sys.argv,
        "resources": {"workers": 3},
        "checkpoint": {"keep_operator": True},
    }
    with LocalCluster("--workers", "3", "--threads", "1", "--memory", "512MiB") as cluster:
        job_id = cluster.submit_job(job)
        status = cluster.wait_for_job(job_id, 90)
        assert status["state"] == "succeeded", status
        point = cluster.call_api("GET", f"/v1/jobs/{job_id}/result")["points"][0]
        output = subprocess.run(
            [BINARY, "export", job_id, "--quiet", "--cluster", cluster.directory / "cluster.json"],
            check=True,
            capture_output=True,
            text=True,
            timeout=60,
        ).stdout
    terms = json.loads(output)["terms"]
    occupied_qubits = set(UP_SITES) | {SITE_COUNT + site for site in DOWN_SITES}
    exported_value = math.fsum(
        coefficient * (-1) ** len(occupied_qubits.intersection(qubits))
        for letters, qubits, coefficient in terms
        if set(letters) <= {"Z"}
    )
    string_counts = collections.Counter((letters, tuple(qubits)) for letters, qubits, _ in terms if letters)
    repeated_strings = {string: count for string, count in string_counts.items() if count > 1}
    value, term_count = point["values"][0][-1], point["steps"][-1]["term_count"]
    print(f"repeated strings: {len(repeated_strings)}, for example {list(repeated_strings.items())[:2]}")
    print(f"term count: result {term_count}, export {string_counts.total()}")
    print(f"value: result {value!r}, exported operator {exported_value!r}")
    return 0 if abs(exported_value - value) < 1e-10 and string_counts.total() == term_count else 1


if __name__ == "__main__":
    sys.exit(main())
