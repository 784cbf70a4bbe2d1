# Bug 1138: a job that fits is refused because its operator stays on one worker

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Without a fault, 16 workers refuse a Hubbard job while 15 of them hold no term. Orbit rounds keep an operator
  below 200,000 stored terms on one worker, also in the retries of a step that has exceeded that worker's memory.
- **Cause:** No retry changed the map. `min_spread_term_count` assumes that a step grows the operator by a bounded factor,
  and here one step takes it from 3,707 to over 2.6e6 terms.
- **Fix:** The try under the uniform map (bug 1139) spreads the operator whatever its size.
- **Tests:** `MemoryFallbackTest.AStepIsTriedWithAUniformMapOnAllWorkers`; `unspread_operator_causes_memory_refusal.py`,
  which is slow.
- **Cost:** The script's job first fails on 2, 4, 7, 12 and 16 workers, as before, and succeeds in its ninth attempt.
