# Bug 289: a worker that lost only large packets stalled a job silently

- **Found by:** A model tester.
- **Symptom:** One of five workers dropped packets above 1,400 bytes. A job stayed `running` at layer 0 for 61 s.
- **Cause:** Heartbeats passed. An undelivered order or job file interrupts an attempt only after 30 s, and a pause took two
  interruptions.
- **Fix:** A member reports the fetch of its job file as a new value of `obstacle`. A run whose member lacks that file or its
  order after 20 s counts as paused, with the worker's name, until they arrive. The attempt continues meanwhile.
- **Rejected:** Isolating the worker at that time, since a slow link or a busy leader looks the same. The fix of bug 363
  isolates it before a retry.
- **Tests:** `tests/faults/capacity/large_packet_loss_stalls_jobs.py` (paused after 20 s), `StallTest.PausesWhileAMember*`,
  `JobCacheTest.ReportsAFetchOnlyWhileItLasts`.
- **Cost:** A job whose file takes over 20 s to reach a worker shows as `paused` meanwhile. The time was not measured.
