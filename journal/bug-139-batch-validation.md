# Bug 139: `submit` accepted jobs beyond the limits, and left partial batches

- **Found by:** A model tester.
- **Symptom:** An angle of 1e16 failed on a worker. Too many points or a full disk left part of a batch, and no request
  id.
- **Cause:** The compiler and the coordinator had checks that the client lacked.
- **Fix:** The reader checks all angles at all points, also of OpenQASM gates that it does not store, and the size of
  unrolled OpenQASM. Client and coordinator share `check_cluster_limits`. Every error after a submission names
  `--request-id`, also for a closed pipe.
- **Tests:** `tests/faults/clients/submit_leaves_partial_batch.py`,
  `tests/faults/connectors/submit_accepts_angle_beyond_limit.py`, `tests/cluster/test_batches.py`.
- **Cost:** One more pass over the gates. Unrolled OpenQASM near its limit is read twice.
