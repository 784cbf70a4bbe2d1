# Bug 223: fixed
"""An undisturbed job is refused for memory at a step that fits the same worker.

The streamed operator peaks at 2.9e6 stored terms, and is truncated to 4e5. The next step is refused at 1.6e6 terms. A
plain `resume` on the unchanged cluster passes that step, so it did not exceed the memory. The job is tried with several
limits, and none of its refusals may be followed by a successful `resume`. `--control` gives the workers enough memory
for the undisturbed run. Imports the helpers of tests/faults/capacity.
"""

from capacity_helpers import (
    IS_CONTROL,
    describe_result,
    exit_with_verdict,
    run_command,
    run_job,
    start_cluster,
    wait_for_result,
)

EXTENT = 11
SITE_COUNT = EXTENT * EXTENT
bonds = [
    (site, site + offset)
    for site in range(SITE_COUNT)
    for offset in (1, EXTENT)
    if site + offset < SITE_COUNT and (offset == EXTENT or site % EXTENT < EXTENT - 1)
]
job = {
    "qubits": SITE_COUNT,
    "circuit": {
        "layers": [
            [{"pauli": f"X{site}", "angle": 0.7} for site in range(SITE_COUNT)],
            [{"pauli": f"Z{first} Z{second}", "angle": 0.6} for first, second in bonds],
        ],
        "repeat": 7,
    },
    "observable": [{"pauli": f"Z{SITE_COUNT // 2}", "coefficient": 1}],
    "initial_states": ["0" * SITE_COUNT],
    "truncation": {"cutoff": 1e-4},
    "resources": {"workers": 1},
}
for memory_mib in [100] if IS_CONTROL else (76, 77, 75, 78, 74, 79):
    with start_cluster(2, memory_mib) as cluster:
        job_id, result = run_job(cluster, job)
        outcome = f"--memory {memory_mib}MiB: {describe_result(result)}"
        assert result["state"] in ("succeeded", "refused"), outcome
        has_fault = False
        if result["state"] == "refused":
            run_command(cluster, "resume", job_id)
            resumed_state = wait_for_result(cluster, job_id)["state"]
            outcome += f"; after `resume` with the same memory: {resumed_state}"
            has_fault = resumed_state == "succeeded"
    if has_fault:
        break
    print(outcome)
exit_with_verdict(has_fault, outcome)
