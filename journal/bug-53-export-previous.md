# Bug 53: `export --previous` did not exist

**Symptom.** A model tester found it. The documented option gave exit code 2.

**Cause.** Only the HTTP API had it.

**Fix.** `result` and `export` share the options. With a job file they are an error.

**Tests.** clients/export_previous_option_is_missing.

**Cost.** None.
