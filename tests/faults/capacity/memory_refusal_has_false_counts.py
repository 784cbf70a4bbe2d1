# Bug 131: fixed
"""The counts of a refusal for memory are invented: `capacity` is the count stored at the failure, and
`required_count` that plus 1.

The manual calls `required_count` a lower bound on the terms needed, and `capacity` the limit. This checks each refusal
against the job's true peak, and against the terms that the refused run itself has stored. A run that has already stored
the job's peak is exempt, since no `required_count` above its `capacity` could be a lower bound. The second job's sweeps
truncate terms, so it fails with fewer terms than it has stored before. The third job cannot fit, so that there is
always a refusal to check. `--control` refuses by `partition_capacity` with one partition instead.
"""

from capacity_helpers import IS_CONTROL, build_chain_job, compute_reference, exit_with_verdict

cases = [
    (build_chain_job(qubit_count=10, repeat=6, cutoff=0), range(33, 42)),
    (build_chain_job(qubit_count=11, repeat=10, cutoff=1e-4), range(32, 46, 2)),
    (build_chain_job(qubit_count=11, repeat=4, cutoff=0), [32]),
]
violations, checked_refusal_count = [], 0
for job, memory_limits_mib in cases:
    peak_term_count = compute_reference(job)[0]["statistics"]["peak_stored_term_count"]
    for memory_mib in memory_limits_mib:
        fields = {"resources": {"partitions": 1, "partition_capacity": 25_000 * memory_mib}} if IS_CONTROL else {}
        result, _ = compute_reference(job | fields, 1024 if IS_CONTROL else memory_mib)
        error, stored_term_count = result.get("error"), result["statistics"]["peak_stored_term_count"]
        if not error or stored_term_count >= peak_term_count:
            continue
        checked_refusal_count += 1
        print(f"--memory {memory_mib}MiB: {error['message']}")
        if error["required_count"] > peak_term_count:
            violations.append(
                f"required_count {error['required_count']} exceeds the job's peak of {peak_term_count} terms"
            )
        if error["capacity"] < stored_term_count:
            violations.append(
                f"capacity {error['capacity']} is below the {stored_term_count} terms that the run stored"
            )
assert checked_refusal_count > 0, "precondition: no run was refused before it had stored its job's peak"
exit_with_verdict(
    bool(violations),
    f"{len(violations)} violations in {checked_refusal_count} refusals" + (f": {violations[0]}" if violations else ""),
)
