# Bug 47: `resume` with a first or lower capacity differed from `run`

**Symptom.** A model tester found it. It was refused with other counts or at a later layer than `run` of the stored job
file.

**Cause.** Saved layers and finished runs were kept, although their steps had not been checked against that capacity,
and a job without one saves another partition map.

**Fix.** Manifests name their capacity, and are continued only under one at least as high. The restart drops the
finished runs likewise.

**Tests.** Both scripts; `test_lower_capacity_recomputes_the_finished_points`.

**Cost.** Such a `resume` recomputes the job.
