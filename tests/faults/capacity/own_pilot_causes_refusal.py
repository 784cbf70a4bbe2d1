# Bug 451: fixed
"""A job that needs nearly all of a worker's memory in its first step is refused if a pilot runs at that moment.

The pilot is the job's own, and the two overlap in some of the jobs. `--control` uses the `fifo` policy, which orders no
pilots.
"""

from capacity_helpers import IS_CONTROL, describe_result, exit_with_verdict, run_job, start_cluster


def build_table_job(interaction):
    """Return a job whose correction tables take 21 of the worker's 22 MiB."""
    return {
        "model": {
            "type": "hubbard",
            "size": [12, 12],
            "boundary": "periodic",
            "interaction": interaction,
            "time_step": 0.1,
            "steps": 7,
        },
        "observable": {"quantity": "spin_correlation", "sites": [[1, 1], [1, 2]]},
        "truncation": {"cutoff": [2e-3, 1.9e-3]},
    }


with start_cluster(1, 52, *(["--coordinator-option=--policy=fifo"] if IS_CONTROL else [])) as cluster:
    results = [run_job(cluster, build_table_job(7.886 + 1e-6 * index))[1] for index in range(40)]
messages = [describe_result(result) for result in results if result["state"] != "succeeded"]
exit_with_verdict(bool(messages), f"{len(messages)} of {len(results)} jobs did not succeed: {messages[:1]}")
