# Bug 46: A cancelled job reported a deleted layer

**Symptom.** A model tester found it. `cancel` showed a `saved_layer`, and `resume` started at layer 0.

**Cause.** The final status was taken before the intended deletion.

**Fix.** A cancellation stores null and 0 finished runs, and the manual says that it discards them.

**Tests.** install/cancelled_job_reports_discarded_saved_layer.

**Cost.** None.
