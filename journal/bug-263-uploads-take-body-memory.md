# Bug 263: one user's uploads took all memory for request bodies

- **Found by:** A model tester.
- **Symptom:** Three large, slow uploads of one user gave status 503 to other users' jobs above 1 MiB.
- **Cause:** `BodyCharge` had no share for each user.
- **Fix:** A body that passes 1 MiB reserves its declared size in `UploadQuota`, which gives each user 384 MiB. A chunked
  body reserves the route's maximum until it ends. A body without room waits 10 s and then gets status 503. A follower
  takes the user from `/v1/whoami`. Counting only the received bytes was rejected: parallel uploads could all fail halfway.
- **The same kind:** In a `MemoryGate`, one user could hold a task of the whole capacity and the oversize task, such as both
  long job texts. A task above three quarters of the capacity now excludes its user's others.
- **Tests:** `one_users_uploads_take_all_body_memory.py` and `one_users_chunked_uploads_fill_a_follower.py` in
  `tests/faults/clients`, `UploadQuotaTest`, `MemoryGateTest.OneUserNeverHoldsBothTheCapacityAndTheOversizeTask`.
  `slow_uploads_block_other_users.py` (bug 155) now needs three users to fill the memory, and still fails on 34befef.
- **Cost:** On each coordinator, one user's jobs above 192 MiB and chunked ones above 1 MiB arrive one at a time. On an
  overloaded machine, in three alternating runs, six parallel submissions of 200 MiB took 20 to 27 s instead of 14 to 30 s,
  and 32 of 20 MiB took 7 to 14 s instead of 8 to 12 s. All succeeded with the default `--timeout`.
