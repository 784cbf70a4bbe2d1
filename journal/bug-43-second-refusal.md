# Bug 43: A second refusal deleted the previous result

**Symptom.** A model tester found it. `result --previous` got status 409 after refusal, `resume` and refusal.

**Cause.** `supersedes_previous_result` let a refusal replace a refusal.

**Fix.** Only a success clears the previous results; see bug 39.

**Tests.** history/second_refusal_drops_previous_result.

**Cost.** See bug 39.
