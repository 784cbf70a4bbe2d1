# Bug 133: one oversized point discarded the later points

- **Found by:** A model tester.
- **Symptom:** Of four points with `output_steps`, the third was as small as the first and never ran.
- **Cause:** All points were assumed to have one circuit.
- **Fix:** Later runs are skipped only if they differ in nothing but parameter values, or the job cannot be parsed.
- **Tests:** `tests/faults/capacity/oversized_point_discards_other_points.py`.
- **Cost:** An attempt's report has the optional field `has_other_later_program`.
