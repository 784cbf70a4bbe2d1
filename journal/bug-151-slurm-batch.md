# Bug 151: a Slurm batch depended on its first node, and gave up on one node

- **Found by:** A model tester, with mocks of Slurm. Real Slurm was never run.
- **Symptom:** After the loss of the first node's daemons, the batch stood until its time limit. With `--nodes=1` it
  stopped requeuing after two allocations, although the job advanced.
- **Cause:** That node has the only coordinator and etcd member, nothing restarted a supervisor, and `submit` waits
  through outages. The script took `saved_layer` as the progress, which is null on one machine.
- **Fix:** Each node restarts a supervisor that a signal has killed. The script requeues itself when the cluster has been
  unreachable for 300 s. The coordinator's `checkpoint_committed` events count as progress too.
- **Tests:** `slurm_batch_waits_after_first_node_fails.py` and `slurm_batch_on_one_node_gives_up.py` in
  `tests/faults/operations`; `test_batch_is_requeued_when_its_first_node_hangs`.
- **Cost:** One request every 5 s.
