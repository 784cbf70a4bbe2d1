# Bug 1153: a split that develops over seconds isolates workers of its larger side

**Open.** No fix has been tried.

- **Found by:** A model, when a fault script's commands were delayed by load.
- **Symptom:** The job stayed `paused` for 30 to over 60 s after the split was complete, in 5 of 7 runs.
- **Cause:** Inferred in [the review of the changed tests](changed-tests-0.7.md#a-gradual-split).
- **Test:** `gradual_split_pauses_job.py`, a slow expected failure.
