# Bug 398: a leader that cannot send large packets keeps leading

- **Found by:** A model, in a variant of the script of bug 363.
- **Symptom:** The leader's machine dropped outgoing packets above 1,400 bytes. From the next save on, a running job's status
  was 503 on another coordinator, with "etcd has not confirmed a write in time". After 100 s the job had neither gone on
  without the machine nor paused. Its status was available again within 1 s of the link's repair, or 12 s after the
  machine was killed. It then continued from its saved layer.
- **Cause:** Lease renewals and Raft's heartbeats are small and pass. A transaction does not, and the leader repeats it
  without a limit.
- **Rejected, without an implementation:** Resigning after repeated failed writes. If the machine also has the Raft leader,
  even a small write to another member timed out, so no coordinator could be elected. Writes also fail on slow disks,
  where a change of leader adds to the delay. A complete fix has to probe the links with large packets, and stop that
  machine's coordinator and etcd member.
- **Fix:** The supervisor of each etcd machine sends 12 kB to the other supervisors' ports every 2 s. If all accept the
  connection, but their kernels acknowledge no byte within 2.5 s, three times in a row, it keeps its coordinator and etcd member
  stopped until a probe passes. A slow process or disk cannot cause that. See [failure-evidence.md](failure-evidence.md).
- **Test:** `tests/faults/capacity/leader_without_large_packets_keeps_leading.py`, with and without `--raft-leader`.
