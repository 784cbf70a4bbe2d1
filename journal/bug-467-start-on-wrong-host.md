# Bug 467: `machine start --name` on the wrong host stalled jobs

- **Found by:** A model tester.
- **Symptom:** Two workers of one name replaced each other's session four times a second, and their runs never ended.
- **Cause:** The leader refuses a second worker only if its address differs, which comes from the deployment file.
- **Fix:** The start fails if `host` is no local address and a supervisor responds there.
- **Rejected:** Refusing every `host` that is not local, which NAT needs. Refusing another disk id in the leader, which
  would delay each replaced disk, and keep the wrong worker if that registers first.
- **Limit:** A start on the wrong host while the machine's own supervisor is stopped, or serves no status port, is accepted.
- **Tests:** `tests/faults/operations/start_on_wrong_host_stalls_jobs.py`, which failed without the fix.
