# Bug 264 (open): diverged member rejoins

- **Found by:** A model tester.
- **Symptom:** An etcd member with writes that the others lack joins them after 500 leader terms; its data moves to `replaced-N`.
- **Cause, from the code:** The history has 500 terms, after which `is_disk_included` compares only revisions.
- **Test:** `tests/faults/operations/diverged_member_rejoins_after_500_terms.py`, an expected failure.
