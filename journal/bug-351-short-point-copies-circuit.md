# Bug 351: short points were refused for a copy of the whole circuit

- **Found by:** A model, as a lead.
- **Symptom:** On workers of 110 or 130 MiB, a time-dependent model with `output_steps` 1 and 250 had all points refused.
  Those of step 1 fit, and a job's other points are promised to be completed.
- **Cause:** Compiling a point copied the parsed job with all 250 steps, and only then dropped the later layers.
- **Fix:** `select_point_circuit` copies only the point's layers. The short points now also finish with 100 MiB.
- **Test:** `tests/faults/capacity/short_point_copies_whole_circuit.py`.
- **Cost:** `export` of such a point holds a copy of its layers for a moment. Each worker still holds the parsed job once.
