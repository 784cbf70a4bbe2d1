# Bug 205: a batch with `qasm` files cannot be continued across the upgrade

- **Found by:** A model tester.
- **Symptom:** The `--request-id` of a batch that 34befef began gives "was used for another job".
- **Cause:** The fix of bug 77 changed the submitted text, and so its digest.
- **Decision:** This is a deliberate change, with its upgrade step in the changelog. Reattaching would deliver the results
  of jobs whose parameters were sorted.
