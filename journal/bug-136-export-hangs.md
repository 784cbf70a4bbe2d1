# Bug 136: `export` hung on a paused coordinator

- **Found by:** A model tester.
- **Symptom:** No output for an hour.
- **Cause:** Its timeout had to cover the silence of `largest`.
- **Fix:** After 10 s of silence the client probes the coordinator, and gives up if that takes 10 s too.
- **Tests:** `tests/faults/clients/export_hangs_on_paused_coordinator.py`.
- **Cost:** An export fails if its coordinator or the leader is unavailable for 20 s.
