# Bug 402: the error estimator's memory was not charged to its run

- **Found by:** A model, from the code.
- **Symptom:** With 2,000 states of 1,024 qubits and `--memory 300MiB`, `run` reached 308 MiB. Only the check of the whole
  process refused it, which on a worker cannot tell one run from another.
- **Cause:** The evaluators, the hub analysis, the construction of a reference model, and the masks and sums of a scan had
  no reservation. `RemainingGates` and `PathTracer` reserved their memory after allocating it.
- **Fix:** They allocate under `charge_allocations`, and the sums are reserved in advance. The run's budget now refuses the
  job. Bug 405 covers the circuit of the reference.
- **Tests:** The two tests of `EstimatorLimitsTest` that name a charge.
- **Cost:** The heap meter reserves 256 KiB ahead while it runs. The job needs 562 MiB instead of the 209 MiB of 34befef,
  since the estimator has its own evaluators; this fix does not reduce that.
