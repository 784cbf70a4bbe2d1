# Bug 1149: `machine stop` on another host succeeds and stops nothing

- **Found by:** A model tester, in 0.6.0.
- **Symptom:** `machine stop --name n2` on another host exits with 0 and no message, while n2 keeps running. `machine start`
  refuses the same mistake. A backup or restore that follows such a stop copies or replaces live data.
- **In 0.7.0,** on a loaded machine, the script printed: exit code 0, standard error '', 2 processes left on n2
- **Cause:** The command asked only the supervisors of etcd machines.
- **Fix:** If it has found no supervisor to stop, it asks the status port of the machine's `host`, as `machine start` does.
- **Limit:** That check needs a responding supervisor on the other host.
- **Test:** `machine_stop_on_other_host_succeeds.py`.
