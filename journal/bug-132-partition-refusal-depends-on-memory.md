# Bug 132: a `partition_capacity` refusal depended on `--memory`

- **Found by:** A model tester.
- **Symptom:** Other partitions and counts in 1 GiB and in 160 MiB.
- **Cause:** A refused step went on as far as memory allowed.
- **Fix:** It goes on only while the operator has at most 65,536 terms. A lack of memory before that is a refusal for
  memory.
- **Tests:** `tests/faults/capacity/partition_capacity_refusal_depends_on_memory.py`.
- **Cost:** For a larger operator, `required_count` need not suffice for the whole step.
