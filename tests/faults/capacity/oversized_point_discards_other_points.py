# Bug 133: fixed
"""If the compiled circuit of one point fits no worker, the job's later points are never computed.

The points are two observables at steps 1 and STEP_COUNT of a time-dependent model. Both points of step 1 fit, but only
the first is computed. The manual says that the other points of a refused job are completed, so points 0 and 2 must
be finished. If the whole job fits, it is repeated with less memory. `--control` gives the workers enough memory.
"""

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict, run_job, start_cluster

STEP_COUNT = 100
job = {
    "model": {
        "type": "hubbard",
        "size": [12, 12],
        "interaction": {"values": [4 + 0.01 * step for step in range(STEP_COUNT)]},
        "hopping": {"values": [1 + 0.001 * step for step in range(STEP_COUNT)]},
        "time_step": 0.01,
        "steps": STEP_COUNT,
        "output_steps": [1, STEP_COUNT],
    },
    "observables": [{"quantity": "density", "site": site} for site in (30, 77)],
    "truncation": {"cutoff": 1e-2},
}
for memory_mib in [400] if IS_CONTROL else range(80, 31, -4):
    with start_cluster(2, memory_mib) as cluster:
        _, result = run_job(cluster, job)
    print(f"--memory {memory_mib}MiB: {describe_result(result)}")
    if result["state"] != "succeeded":
        break
assert IS_CONTROL or result["state"] != "succeeded", f"precondition: every point fits in {memory_mib} MiB"
finished = [point["finished"] for point in result.get("points", [])]
exit_with_verdict(
    finished[::2] != [True, True], f"`finished` of the points (steps 1, {STEP_COUNT}, 1, {STEP_COUNT}): {finished}"
)
