# Bug 1038: a keyword silently replaced a dictionary's field

- **Found by:** A model tester.
- **Symptom:** `Estimator(truncation={"cutoff": c})` used cutoff 0. The builders preferred `cutoff`, `max_terms` and
  `tolerance` to the same fields, and a quantity's `name` to its key. `build_model_job` put `output_steps` and `repeat`
  outside the model, which made the job invalid, and `run_ensemble` refused its empty `truncation`.
- **Cause:** Each place merged dictionaries by itself.
- **Fix:** `merge_arguments` accepts either source, and refuses differing values.
- **Tests:** `test_argument_does_not_replace_a_field` and the three tests after it.
- **Cost:** A call with contradictory values now raises.
