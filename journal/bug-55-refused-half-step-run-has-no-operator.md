# Bug 55: a refused half-step run has no operator

**Found by.** A model tester.

**How it showed.** `export --point` of the refusal's `point` failed if the refused run was that of `trotter_error`.

**Cause.** The error names the point, but the operator is stored under the index of its run.

**Fix.** The error says `half_time_step`, and the export of its point then reads that run's operator.

**Test.** `tests/faults/clients/refused_trotter_run_has_no_operator.py`.

**Cost.** A new optional field of `error`.
