# Bug 108: `extend` and `result` took quadratic time in the parameters

**Symptom.** A model tester found it. `extend` with 115,200 parameters timed out after 24 s.

**Cause.** `ordered_json` searches an object for each key that it parses.

**Fix.** The leader edits the text in place (0.4 s for that job), and commands parse results with `parse_ordered_json`,
which appends.

**Tests.** connectors/many_parameters_make_extend_time_out; `JsonTextTest`.

**Cost.** None.
