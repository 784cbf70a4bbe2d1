# Bug 405: the reference's circuit was charged late, and only in part

- **Found by:** A model, in the audit of bug 402.
- **Symptom:** With 160,000 bonds on 4,096 qubits and `--memory 480MiB`, a run's reservations and its circuit together
  passed its budget by 137 MiB before it was refused. Resident memory stayed within the documented bound in all runs,
  since the process's check covers these allocations. On a worker that check cannot tell one run from another.
- **Cause:** `ChargedCircuit` reserved an estimate after its construction. The estimate omitted the generators, the fields
  and all but one of a gate's rotations.
- **Fix:** `make_charged_object` charges each allocation in advance, and checks for cancellation.
- **Tests:** `TheWholeStepCircuitIsCharged`.
- **Cost:** That job is charged 24 MiB more, of 753. One with 33,000 bonds on 256 qubits no longer fits `--memory 50MiB`.
  The times of five jobs changed by at most 0.1 s, in single runs.
