# Bug 38: A second refusal had no values, and replaced the first

**Symptom.** A model tester found it. `resume` of a job that was refused for memory could not restore its layer, and
left no command that showed the delivered values.

**Cause.** The resumed run had no result, and any refusal deleted an earlier one.

**Fix.** Every delivered result is kept (bug 39). A refused run's manifest also holds its result, up to 32 KiB, and a
refusal at the same step that could not restore the operator takes it from there.

**Tests.** recovery/resume_replaces_refusal_with_empty_result.

**Cost.** See bugs 39 and 45.
