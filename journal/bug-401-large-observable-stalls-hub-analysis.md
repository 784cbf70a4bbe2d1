# Bug 401: a large observable stalls the hub analysis

- **Found by:** A model, in the audit of bug 400.
- **Symptom:** Two jobs with 200,000 small observable terms took 4.6 and 3.2 processor seconds with 34befef. With 2263c22
  they were stopped after 29 s, the first one before its first step.
- **Cause:** `add_observable_hubs` visited each generator that anticommutes with a term, and with 18 of those generators.
  It did so for each term in every repetition, even if the first sweep had removed the term.
- **Fix:** It counts the bits of masks and keeps the generators' degrees. It builds no masks if no term can be a hub. A
  segment with the operations and the basis of the previous one reuses its hubs. The jobs take 9.5 and 4.4 s.
- **Tests:** `tests/faults/scale/large_observable_stalls_hub_analysis.py`, and `ObservableHubsFollowTheirDefinition` for the
  unchanged result.
- **Cost:** None measured. The time is still proportional to the terms times the generators, at 64 generators a word.
