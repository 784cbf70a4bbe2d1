# Bug 12: a forced member did not start again

**Symptom.** A model tester found it. All requests got status 503 after the documented restart.

**Cause.** The majority came from the deployment file.

**Fix.** It comes from the voters on the disk. The only voter waits if another disk of its cluster is ahead.

**Tests.** operations/forced_member_does_not_restart; `EtcdStartPolicy`.

**Cost.** It waits 10 s for unreachable machines.
