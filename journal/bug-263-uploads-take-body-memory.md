# Bug 263 (open): uploads take body memory

- **Found by:** A model tester.
- **Symptom:** Three large, slow uploads of one user give status 503 to other users' jobs above 1 MiB.
- **Cause, from the code:** `BodyCharge` has no share for each user.
- **Test:** `tests/faults/clients/one_users_uploads_take_all_body_memory.py`, an expected failure.
