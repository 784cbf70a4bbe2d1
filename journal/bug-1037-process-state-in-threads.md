# Bug 1037: threads left `AccuracyWarning` ignored in the whole process

- **Found by:** A model tester.
- **Symptom:** After optimizations in a thread pool, missed tolerances gave no warning.
- **Cause:** `Objective` used `warnings.catch_warnings`, which is not thread-safe. Overlapping builders could likewise
  leave the garbage collector disabled.
- **Fix:** `Objective` waits through a method that does not warn, and the package changes no filter. Only a builder that
  found the collector enabled disables it.
- **Tests:** `test_objective_changes_no_warning_filter_while_it_waits`,
  `test_overlapping_builders_leave_garbage_collection_enabled`.
- **Cost:** None.
