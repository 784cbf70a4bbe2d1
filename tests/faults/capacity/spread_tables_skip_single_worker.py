# Bug 396: fixed
"""A job whose correction tables fit one worker is refused at layer 0 when it is spread, without a try on one worker.

`--control` sets `resources.workers` to 1.
"""

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict, run_job, start_cluster

JOB = {
    "model": {
        "type": "hubbard",
        "size": [12, 12],
        "boundary": "periodic",
        "interaction": 7.886,
        "time_step": 0.1,
        "steps": 7,
    },
    "observable": {"quantity": "spin_correlation", "sites": [[1, 1], [1, 2]]},
    "truncation": {"cutoff": [2e-3, 5e-4, 1.3e-4]},
}

with start_cluster(4, 52) as cluster:
    worker_counts = [1, 1, 1] if IS_CONTROL else [2, 3, 4]
    results = [run_job(cluster, JOB | {"resources": {"workers": count}})[1] for count in worker_counts]
    result = run_job(cluster, JOB | {"resources": {"workers": 1}})[1]
    assert result["state"] == "succeeded", f"precondition: the job fits one worker: {describe_result(result)}"
exit_with_verdict(any(result["state"] != "succeeded" for result in results), list(map(describe_result, results)))
