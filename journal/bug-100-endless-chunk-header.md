# Bug 100: an endless chunk header exhausted a coordinator's memory

- **Found by:** A model tester.
- **Symptom:** Over 1.5 GiB within seconds, with an invalid token.
- **Cause:** The read buffer had no maximum, and only decoded bytes were counted.
- **Fix:** The buffer has 128 KiB at most, also for trailers, and an overflow gives status 413.
- **Tests:** `tests/faults/clients/oversized_chunk_header_exhausts_coordinator_memory.py`,
  `HttpServerTest.RefusesAnEndlessChunkHeaderOrTrailer`.
