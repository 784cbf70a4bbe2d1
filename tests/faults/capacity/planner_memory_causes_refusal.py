# Bug 124: fixed
"""The partition planner's memory is not charged to the run, and makes the leader refuse jobs that fit.

Rank 0 reserves 256 bytes for each sampled term and allocates several times that. The resident-memory check then fails
the step without evicting a cache or shrinking the sample. By default this runs a job that `run` finishes in under 60
MiB on 48 workers of 70 MiB; with `--hubbard`, a Hubbard quench on 4 workers of 140 MiB. `--control` starts the workers
with `--random-hash`, which needs no planner.
"""

import sys

from capacity_helpers import (
    IS_CONTROL,
    build_floquet_job,
    build_quench_job,
    describe_result,
    exit_with_verdict,
    run_job,
    start_cluster,
)

if "--hubbard" not in sys.argv:
    worker_count, memory_mib, job = 48, 70, build_floquet_job(cutoff=3e-4)
else:
    worker_count, memory_mib, job = 4, 140, build_quench_job(cutoff=1e-5, step_count=40)
with start_cluster(worker_count, memory_mib, *(["--worker-option=--random-hash"] if IS_CONTROL else [])) as cluster:
    _, result = run_job(cluster, job | {"resources": {"workers": worker_count}}, timeout_seconds=200)
    peaks_mib = sorted(peak for name, peak in cluster.peak_mib.items() if name.startswith("worker"))
print(f"peak resident MiB of {memory_mib}: fullest worker {peaks_mib[-1]}, second {peaks_mib[-2]}")
exit_with_verdict(result["state"] != "succeeded", describe_result(result))
