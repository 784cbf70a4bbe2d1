# Bug 49: fixed
"""After `extend`, plain `export` writes the operator from before the extension, with exit code 0 and no message.

`result` without --previous exits with 1 in that state. The exported document has no layer or repetition count, so
`extend ID --repeat N && export ID --output FILE` stores the old operator undetectably.
The workers are drained, so the extension stays unfinished. `export` must exit with 1 and write no operator, or wait and
write the new one; the workers are undrained after DRAIN_SECONDS. After the extension, `export` must write the new one.
With --control the script waits for the extension before it exports.
"""

import json

from client_helpers import IS_CONTROL, LocalCluster, build_ising_job, report_verdict, wait_until

DRAIN_SECONDS = 10

with LocalCluster() as cluster:
    job_id = cluster.submit_file(
        cluster.write_job("short.json", build_ising_job(2, (4, 4), 1e-5, checkpoint={"keep_operator": True}))
    )
    cluster.run_json_command("result", job_id, "--wait", "--quiet")
    long_path = cluster.write_job("long.json", build_ising_job(12, (4, 4), 1e-5))
    expected_terms = sorted(cluster.run_json_command("export", long_path, "--quiet")["terms"])
    cluster.run_on_workers("drain")
    old_terms = sorted(
        cluster.run_json_command("export", job_id)["terms"]
    )  # Draining alone does not make `export` fail.
    cluster.run_json_command("extend", job_id, "--repeat", 12)
    if IS_CONTROL:
        cluster.run_on_workers("undrain")
        cluster.run_json_command("result", job_id, "--wait", "--quiet")
    process = cluster.start_command("export", job_id, "--output", "operator.json")
    if not IS_CONTROL:
        wait_until(lambda: process.poll() is not None, DRAIN_SECONDS)
        state = cluster.run_json_command("status", job_id)["state"]
        assert state in ("queued", "running", "paused"), f"the extension is {state} although all workers are drained"
        cluster.run_on_workers("undrain")
    output, errors = process.communicate(timeout=120)
    output_path = cluster.root / "operator.json"
    actual_terms = sorted(json.loads(output_path.read_text())["terms"]) if output_path.exists() else None
    assert cluster.run_json_command("result", job_id, "--wait", "--quiet")["state"] == "succeeded"
    final_export = cluster.run_command("export", job_id)
    is_final_export_correct = (
        final_export.returncode == 0 and sorted(json.loads(final_export.stdout)["terms"]) == expected_terms
    )

has_new_operator = process.returncode == 0 and actual_terms == expected_terms
is_rejected = process.returncode == 1 and actual_terms is None and '"terms"' not in output and not IS_CONTROL
report_verdict(
    not ((has_new_operator or is_rejected) and is_final_export_correct),
    f"export exits with {process.returncode}, standard error {errors!r}, and writes "
    f"{'no file' if actual_terms is None else f'{len(actual_terms)} terms'}; the job's 12 steps have "
    f"{len(expected_terms)} terms, "
    f"the 2 steps before the extension {len(old_terms)}; the export after it is "
    f"{'correct' if is_final_export_correct else 'wrong'}",
)
