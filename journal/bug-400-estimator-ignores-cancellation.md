# Bug 400: the error estimator ignored a cancellation for over 20 s

- **Found by:** A model, in an audit with a build that records the longest processor time between two checks of the flag.
- **Symptom:** The table has single runs with one thread on a loaded machine. Some were stopped after 20 to 60 s.
- **Cause:** The flag was read once for each chunk of terms, and not in the analyses of a whole circuit.
- **Fix:** The hub analysis, the reference's models and evolution, `RemainingGates`, the scales of the parameters, and
  each sampled term, branch and state check it. `PathTracer::extend_path` needed no check: the gradient of a CNOT ansatz
  with 288 qubits had at most 0.07 s between two.
- **Tests:** The two tests of `EstimatorLimitsTest` that name a cancellation.
- **Cost:** Eleven of the audit's jobs were completed with both builds, and have identical `points`.

| Job | Longest interval before | After |
|---|---|---|
| 200,000 observable terms, 10,000 gates on four qubits | over 22 s | 0.3 s |
| 300,000 observable terms, 300,000 bonds, 4,096 qubits | over 10 s | 0.5 s |
| A gradient with 4,000 gates and 1e6 repetitions | 10.7 s | 0.03 s |
| 300,000 commuting bonds on 4,096 qubits | 4.0 s | 1.0 s, in the compiler |

The compiler had no check (bug 404). Its longest interval in these jobs was 3.8 s.
