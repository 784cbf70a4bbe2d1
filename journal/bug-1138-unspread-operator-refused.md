# Bug 1138: a job that fits is refused because its operator stays on one worker

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Without a fault, 16 workers refuse a Hubbard job while 15 of them hold no term. Orbit rounds keep an operator
  below 200,000 stored terms on one worker, also in the retries of a step that has exceeded that worker's memory.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: refused: the step after layer 5 would grow worker 1 from 3707
  to at least 2619776 terms, and the most that it has held in an earlier pass is 667856: 129325440 bytes of memory are
  required and the limit is 128974848 bytes
- **Test:** `unspread_operator_causes_memory_refusal.py`, a slow expected failure.
