# Bug 50: fixed
"""The export of a refused Hubbard job on a cluster is not U+OU if the observable changes the particle number.

The job omits the term (U/2) N unless it has `keep_operator` or is exported from a file. A refused job can be exported
without either, and its pair operator then lacks the phase U t. The script compares that export with the export of the
completed steps from a job file, both at cutoff 0. `--control` sets `checkpoint.keep_operator`.
"""

import json
import subprocess
import sys

from cluster_helpers import BINARY, LocalCluster


def export_terms(*arguments, job=None):
    output = subprocess.run(
        [BINARY, "export", *arguments, "--quiet"],
        input=job and json.dumps(job),
        check=True,
        capture_output=True,
        text=True,
        timeout=60,
    ).stdout
    return {(letters, tuple(qubits)): coefficient for letters, qubits, coefficient in json.loads(output)["terms"]}


def main():
    job = {
        "model": {"type": "hubbard", "size": [1, 4], "interaction": 4, "time_step": 0.1, "steps": 6},
        "observable": [{"fermion": "0u^ 0d^", "coefficient": 1}, {"fermion": "0d 0u", "coefficient": 1}],
        "truncation": {"cutoff": 0},
    }
    with LocalCluster("--workers", "2", "--threads", "1", "--memory", "512MiB") as cluster:
        job_id = cluster.submit_job(
            {
                **job,
                "resources": {"partitions": 1, "partition_capacity": 3000},
                "checkpoint": {"keep_operator": "--control" in sys.argv},
            }
        )
        status = cluster.wait_for_job(job_id, 60)
        assert status["state"] == "refused", status
        step_count = len(cluster.call_api("GET", f"/v1/jobs/{job_id}/result")["points"][0]["steps"])
        terms = export_terms(job_id, "--cluster", cluster.directory / "cluster.json")
    expected_terms = export_terms("-", job={**job, "model": {**job["model"], "steps": step_count}})
    difference, string = max(
        (abs(terms.get(key, 0) - expected_terms.get(key, 0)), key) for key in {*terms, *expected_terms}
    )
    print(f"refused after {step_count} steps; exported terms {len(terms)}, expected {len(expected_terms)}")
    print(
        f"largest difference {difference:.3g}: {string} has {terms.get(string, 0)}, expected "
        f"{expected_terms.get(string, 0)}"
    )
    return 0 if difference < 1e-12 else 1


if __name__ == "__main__":
    sys.exit(main())
