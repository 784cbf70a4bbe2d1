# Bug 105: Progress requests exceeded the leader's memory limit

**Symptom.** A model tester found it. Eight requests for a job of 725 bytes passed 2,000 MiB.

**Cause.** The ticket left out the rows that are padded to `repeat` elements, and the header.

**Fix.** `estimate_writer_bytes` charges them, and a final result with large ones is written on the thread for large
results. The script's peak is now 436 MiB. Going through the other routes: listings are charged and streamed, and so are
charged the texts of waiting exports and the tree for a new job's run digests.

**Tests.** clients/progress_requests_exhaust_coordinator_memory.

**Cost.** Such requests take turns.
