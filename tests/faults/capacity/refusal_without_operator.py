# Bug 130: fixed
"""A job that is refused for memory on an idle cluster has no `operator_digest`, although its operator is saved.

The leader restores the refused layer to compute the digest. That restore needs more memory than the run did at that
layer, fails twice, and the job ends without the digest. The job has 6e6 terms at LARGE_LAYER, which one worker holds,
and then grows towards 4**14 terms, which the cluster cannot hold. It is submitted up to three times: with
`resources.workers` 1, for which the restore always fails, and twice without, for which that depends on the shares. Each
submission must be refused with the digest and an export of its layer, and one at LARGE_LAYER or later. `--control`
gives the workers enough memory for the restore and refuses the same job by `partition_capacity`.
"""

from capacity_helpers import (
    IS_CONTROL,
    build_chain_job,
    compute_reference,
    describe_result,
    exit_with_verdict,
    run_command,
    run_job,
    start_cluster,
)

LARGE_LAYER, LAYERS_PER_REPETITION = 9, 3
TRIAL_RESOURCES = [{"partition_capacity": 6000}] if IS_CONTROL else [{"workers": 1}, {}, {}]


def build_job(repeat, **fields):
    return build_chain_job(qubit_count=14, repeat=repeat, cutoff=1e-9, **fields)


expected_digests = {}
with start_cluster(3, 600 if IS_CONTROL else 150) as cluster:
    for resources in TRIAL_RESOURCES:
        job = build_job(
            6, checkpoint={"interval_layers": LAYERS_PER_REPETITION}, **({"resources": resources} if resources else {})
        )
        job_id, result = run_job(cluster, job, 200)
        assert result["state"] != "succeeded", "precondition: the job must not fit, but it succeeded"
        if result["state"] != "refused":
            exit_with_verdict(True, f"expected a refusal, but the job is {describe_result(result)}")
        digest, layer = result["points"][0]["operator_digest"], result["error"]["layer"]
        assert layer > 0
        assert layer % LAYERS_PER_REPETITION == 0, f"precondition: the refused layer {layer} does not end a repetition"
        export = run_command(cluster, "export", job_id, "--largest", "1", timeout_seconds=120)
        print(f"{describe_result(result)}; export exit code {export.returncode}")
        if layer not in expected_digests:
            expected_digests[layer] = compute_reference(build_job(layer // LAYERS_PER_REPETITION))[0]["points"][0][
                "operator_digest"
            ]
        if has_fault := digest is None or digest != expected_digests[layer] or export.returncode != 0:
            break
assert has_fault or max(expected_digests) >= LARGE_LAYER, (
    f"precondition: the refused layers {sorted(expected_digests)} are below {LARGE_LAYER}"
)
exit_with_verdict(
    has_fault,
    f"refused at layer {layer} with operator_digest {digest}, expected {expected_digests[layer]}; export exit "
    f"code {export.returncode}",
)
