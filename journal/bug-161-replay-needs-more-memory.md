# Bug 161: a replay needed more memory than the first run

- **Found by:** The continuous integration.
- **Symptom:** `RefusalTest.Memory/streamed_orbits` failed in 11 of 200 runs on a loaded machine.
- **Cause:** In a streamed round on several workers, the arrival of messages decided their charge and the order of
  buckets and phases. Buffers grow by half of the request, so their sizes depend on that order.
- **Fix:** With little free memory, buckets and phases run in a fixed order, and messages have a fixed minimum charge.
  The charge alone left 41 failures in 480 runs; both give 0 in 480. The test is unchanged. With more free memory the
  peak still varies.
- **Tests:** `tests/engine/refusal_test.cc`.
- **Cost:** 4 KiB for each neighbor and 16 bytes for each term and column of the largest crossing bucket. Near the
  limit, a worker does not compute local buckets while it waits. Not timed.
