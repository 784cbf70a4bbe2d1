# Bug 1212: `build_model_job` copied term entries slowly

- **Found by:** A model tester of the fix of bug 1033.
- **Symptom:** 400,000 entries took 4.2 to 4.7 s, against 0.06 s in 0.6.0.
- **Cause:** Each entry was copied by its own call of the JSON encoder and decoder.
- **Fix:** One call copies all entries, in 0.9 to 1.1 s.
- **Test:** `test_encoder_call_count_is_independent_of_the_term_count`.
- **Cost:** The remaining second is the copy that bug 1033 requires.
