# Bug 541: an etcd that refuses to start costs an intact voter

- **Found by:** A model's review of the assumptions about etcd.
- **Symptom:** After two exits for an unknown option or a downgrade, the member was removed and its disk set aside.
- **Cause:** Any two early exits counted as damage.
- **Fix:** If the end of etcd's log has one of these refusals, the member keeps its identity, and the supervisor names the
  cause. At a cold start the others still start without it. The text of the downgrade was taken from 3.4.23 on data of 3.5.16.
- **Rejected:** The exit code, which is 1 for a downgrade as for other fatal errors, and unknown for an adopted process. A list
  of the messages of damage instead: a missing entry would keep a damaged member out, which today rejoins by itself.
- **Test:** `refused_etcd_option_removes_intact_voter.py`.
