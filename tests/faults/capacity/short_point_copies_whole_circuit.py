# Bug 351: fixed
"""A point that ends after one step is refused on workers that cannot hold the job's whole parsed circuit twice.

The points are two observables at steps 1 and STEP_COUNT of a time-dependent model. Points 0 and 2 must be finished,
also if the others are refused. `--control` has a short circuit.
"""

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict, run_job, start_cluster

STEP_COUNT, MEMORY_MIB, TIMEOUT_SECONDS = 10 if IS_CONTROL else 250, 110, 400
job = {
    "model": {
        "type": "hubbard",
        "size": [12, 12],
        "interaction": {"values": [4 + 0.01 * step for step in range(STEP_COUNT)]},
        "time_step": 0.01,
        "steps": STEP_COUNT,
        "output_steps": [1, STEP_COUNT],
    },
    "observables": [{"quantity": "density", "site": site} for site in (30, 77)],
    "truncation": {"cutoff": 1e-2},
}
with start_cluster(2, MEMORY_MIB) as cluster:
    _, result = run_job(cluster, job, TIMEOUT_SECONDS)
finished = [point["finished"] for point in result.get("points", [])]
exit_with_verdict(finished[::2] != [True, True], f"`finished` of the points: {finished}; {describe_result(result)}")
