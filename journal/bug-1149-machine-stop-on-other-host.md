# Bug 1149: `machine stop` on another host succeeds and stops nothing

**Open.** No fix has been tried.

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** `machine stop --name n2` on another host exits with 0 and no message, while n2 keeps running. `machine start`
  refuses the same mistake. A backup or restore that follows such a stop copies or replaces live data.
- **In 0.7.0,** on a loaded machine, the script printed: exit code 0, standard error '', 2 processes left on n2
- **Test:** `machine_stop_on_other_host_succeeds.py`, a slow expected failure.
