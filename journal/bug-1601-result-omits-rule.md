# Bug 1601: the cutoff of a result with `accuracy` does not reproduce its operator

- **Found by:** A model, when the layer rule became a [default](default-rule.md).
- **Symptom:** The levels of such a job apply single gates. A job with the reported cutoff alone can get the layer rule, and so
  another operator. Only the manual named the missing setting.
- **Fix:** The point has `"rule": "gates"` beside its `cutoff`.
- **Rejected:** A `truncation` object with both. Programs for 0.7.0 and 0.8.0, the Python package among them, take that field for a
  term budget, and would fail on every such result.
- **Test:** `test_point_names_the_rule_that_reproduces_it`. Its operator is too small for the layer rule, so it checks only the field.
