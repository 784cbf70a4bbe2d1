# Bug 1005: a Slurm batch stayed running without its first node

- **Found by:** A model tester, under real Slurm.
- **Cause:** `--no-kill` also applies to the node of the script, on which the only monitor ran.
- **Fix:** The script touches a file in the state directory every second. The other nodes' tasks requeue the batch when it has
  not changed for `MAX_OUTAGE_SECONDS`, or cancel it at `MAX_REQUEUE_COUNT`. They count their own polls, so no clock is compared.
- **Rejected:** Dropping `--no-kill`, which requeues the batch for every lost node. Polling `squeue` from all nodes loads the
  controller.
- **Limit:** If the first node fails before any other has its task, nothing watches it.
- **Tests:** `test_slurm_node_faults.py`, and the slow `operations/slurm_batch_stays_running_without_first_node.py`.
