# Bug 404: a worker went on parsing and compiling a cancelled job

- **Found by:** A model tester, whose cancelled job kept 617 MiB for 10 s.
- **Symptom:** Parsing and compiling 4.5e6 controlled phases on 4,096 qubits took 46 processor seconds and 4 GiB, without
  a check for cancellation.
- **Cause:** Neither the parser nor the compiler had the run's flag. A pilot's flag was set only when its worker stopped.
- **Fix:** The heap meter of both checks the flag every 4,096 allocations. Three loops that seldom allocate check it for
  each gate: lowering, merging and the collection of two-qubit blocks. With the heap meter alone they had up to 10.7
  processor seconds between two checks. Withdrawing a pilot's order cancels that pilot. In one run each on a loaded
  cluster, an attempt with 100 CNOT ladders on 4,096 qubits ended 0.5 s after its cancellation instead of 31 s.
- **Tests:** `MeteredCompilerTest`, `PilotCancellationTest`, and `CompilerInterruptionTest`, which counts the loops' checks.
- **Cost:** If the run that parses a job is cancelled, another run of that job fetches and parses it again.
