# Bug 39: `resume` discarded a refused extension's result

**Symptom.** A model tester found it. After success, `extend`, refusal, `resume` and `cancel`, the refusal's values and
operator were gone.

**Cause.** A job had one slot for a previous result.

**Fix.** It keeps all until it succeeds or is deleted, each with its manifests. `--previous` gives the newest, but a
refused job's success as before; `--previous-index` gives any.

**Tests.** recovery/resume_discards_refused_extension; `test_every_delivered_result_stays_until_the_job_succeeds`.

**Cost.** Disk for the operators of earlier refusals. The 101st restart with a result gets status 409, which bounds the
record.
