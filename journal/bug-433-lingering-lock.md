# Bug 433: a lingering lock was taken for a cluster on another host

- **Found by:** CI, on a loaded machine.
- **Symptom:** In one CI run, a second `cluster down` directly after the first exited with 2.
- **Cause:** All recorded processes had exited, but a lock was still held, and no daemon remained afterwards. The likely
  holder is the mapping of etcd's database, which a reader of `/proc` can keep alive. That was inferred, and not
  reproduced.
- **Fix:** A lock counts only if it lasts for 3 s.
- **Tests:** `clients/lingering_lock_is_taken_for_other_host.py` injects one failed probe.
- **Cost:** The refusal for a cluster on another host takes 3 s.
