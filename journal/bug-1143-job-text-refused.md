# Bug 1143: a worker refused a job for 15 times the size of its text

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Workers of 320 MiB computed a job of 200,000 gates, but refused it once its JSON was indented to 18.5 MB.
- **Cause:** simdjson allocates its tape, strings and token offsets for the densest possible text. The heap meter charged
  those blocks whole, although their unwritten pages are never resident.
- **Fix:** `JsonDocument` counts the text's tokens and string bytes, charges what the parser will write, and allocates the
  blocks outside the meter. That applies to workers, coordinators and `run`.
- **Not chosen:** Removing the white space first would leave 15 times the compact text, which is 105 MB here.
- **Tests:** `JsonDocumentTest`, and the slow `large_job_text_is_refused_by_allocation.py`.
- **Cost:** One more pass over the text.
- **Limit:** Under `ulimit -v`, the unwritten pages still count.
