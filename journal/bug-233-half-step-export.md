# Bug 233: a refused half-step run had no operator beside another point's refusal

- **Found by:** A model tester.
- **Symptom:** `export --point 0` failed, and `--point 2` of a job with two points wrote a half-step operator.
- **Cause:** The fix of bug 208 learnt of half-step runs only from the job's one error. The index was compared with the
  count of runs instead of points.
- **Fix:** The export selects the refused run that would be the point's half-step run, and checks that choice and the
  index against the parsed job. No record changes.
- **Test:** `tests/faults/clients/refused_half_step_export_beside_own_refusal.py`.
