# Bug 1139: growth that the pilot misses overloads one worker, and the job is refused

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** Without a fault, 16 workers refuse a job that needs an eighth of their memory. The observable has a second,
  small term on other qubits, which the planner's pilot truncates. The planned map therefore puts its descendants on one or
  two workers. Every retry plans such a map again, and none uses the random map.
- **In 0.7.0,** on a loaded machine, the script printed: FAULT: refused: the step after layer 10 would grow worker 11 from
  16459 to at least 3139459 terms, and the most that it has held in an earlier pass is 348866: 58197948 bytes of memory are
  required and the limit is 58195968 bytes
- **Test:** `uneven_growth_causes_memory_refusal.py`, a slow expected failure.
