# Bug 123: fixed
"""An idle cluster of three workers refuses a job for memory that one of those workers finishes.

The scheduler spreads the run because of an estimate, the spread run needs more memory on each member than the whole
run on one worker, and the leader refuses without ever trying one worker. `--control` sets `resources.workers` to 1.
"""

from capacity_helpers import IS_CONTROL, build_chain_job, describe_result, exit_with_verdict, run_job, start_cluster

MEMORY_MIB = 140
job = build_chain_job(qubit_count=11, repeat=6, cutoff=0)
with start_cluster(3, MEMORY_MIB) as cluster:
    _, expected = run_job(cluster, job | {"resources": {"workers": 1}})
    assert expected["state"] == "succeeded", f"precondition: {describe_result(expected)}"
    print(
        f"on one worker: succeeded with {expected['statistics']['peak_stored_term_count']} stored terms, "
        f"peak resident memory {cluster.get_peak_mib('worker')} of {MEMORY_MIB} MiB"
    )
    _, result = run_job(cluster, job | ({"resources": {"workers": 1}} if IS_CONTROL else {}))
exit_with_verdict(
    result.get("points") != expected["points"], f"the same job on the same idle cluster: {describe_result(result)}"
)
