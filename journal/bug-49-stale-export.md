# Bug 49: `export` of an unfinished extension wrote the earlier operator

**Symptom.** A model tester found it. After `extend`, `export` wrote the old terms with exit code 0.

**Cause.** `load_kept_operator` fell back to the previous result.

**Fix.** It answers 409 and names `--previous`. It also reads the record and the manifest under one lock, and a progress
document checks its revision. Two tests that relied on the fallback now ask for `previous`.

**Tests.** clients/export_writes_stale_operator_after_extend;
`test_cancelled_extension_keeps_the_result_and_the_operator`.

**Cost.** Scripts that used the fallback need `--previous`.
