# Bug 151: a Slurm batch depends on its first node, and gives up on one node

- **Found by:** A model tester, with mocks of Slurm. Real Slurm was never run.
- **State:** Open. No fix was tried.
- **Symptom:** After the loss of the first node's daemons, the batch stands until its time limit. With `--nodes=1` it
  stops requeuing after two allocations, although the job advances.
- **Cause:** That node has the only coordinator and etcd member, and `submit` waits through outages. The script takes
  `saved_layer` as the progress, which is null on one machine.
- **Possible fix:** Three etcd members and coordinators from three nodes on, a requeue when the cluster is unreachable,
  and the layer of a single copy in the status.
- **Tests:** `slurm_batch_waits_after_first_node_fails.py` and `slurm_batch_on_one_node_gives_up.py` in
  `tests/faults/operations`, which are expected to fail.
