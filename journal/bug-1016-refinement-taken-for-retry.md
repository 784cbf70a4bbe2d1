# Bug 1016: `refine` ignored a larger `--max-terms`

- **Found by:** A model tester.
- **Cause:** With an equal `max_seconds`, any larger term limit counted as a retry, since the time might have set the stored one.
- **Fix:** The record has the requested limit, which a retry must repeat.
- **Test:** `test_refinement_with_the_same_time_limit_and_more_terms_is_no_retry`.
