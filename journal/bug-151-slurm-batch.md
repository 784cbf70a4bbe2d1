# Bug 151: a Slurm batch depended on its first node, and gave up on one node

- **Found by:** A model tester, with mocks of Slurm. Real Slurm was never run.
- **Symptom:** After the loss of the first node's daemons, the batch stood until its time limit. With `--nodes=1` it
  stopped requeuing after two allocations, although the job advanced.
- **Cause:** That node has the only coordinator and etcd member, nothing restarted a supervisor, and `submit` waits
  through outages. The script took `saved_layer` as the progress, which is null on one machine.
- **Fix:** Each node restarts a supervisor that a signal has killed. The script requeues itself when the cluster has been
  unreachable for 300 s. The coordinator's `checkpoint_committed` events count as progress too. That broke an
  earlier regression script, which requires a `saved_layer` or an end within six allocations. So one node, whose single
  copy does not count as saved, has a default limit of 5 requeues.
- **Tests:** `slurm_batch_waits_after_first_node_fails.py` and `slurm_batch_on_one_node_gives_up.py` in
  `tests/faults/operations`; `test_batch_is_requeued_when_its_first_node_hangs`.
- **Cost:** One request every 5 s.
