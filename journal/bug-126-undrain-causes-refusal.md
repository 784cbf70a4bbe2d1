# Bug 126: `drain` and `undrain` refused a running job

- **Found by:** A model tester.
- **Symptom:** A failed move from a worker of 500 MiB to one of 100 MiB ended as a refusal.
- **Cause:** The leaving member counted as memory that the run had. A restart on both workers then divided the terms by
  speed.
- **Fix:** Members with share 0 do not count, and only an attempt whose shares follow the workers' memory decides a
  refusal. See also bug 123.
- **Tests:** `tests/faults/capacity/undrain_causes_refusal.py`,
  `CapacityTest.ALeavingMemberDoesNotCountAsMemoryThatTheRunHad`.
