# Bug 1004: the loss of one node aborted the daemons of all

- **Found by:** A model tester, under real Slurm.
- **Symptom:** A node failed before the launch, or rebooted. `srun` aborted the only step despite `--no-kill`.
- **Fix:** Each node has a step of its own, which is repeated every 10 s, at most 100 times. A rebooted node joins again.
- **Tried:** One step for all nodes, and separate ones only after its abort. `srun` waits 32 s for the lost node before it exits,
  with all daemons already killed, so the tester's script still failed.
- **Tests:** `test_slurm_node_faults.py`, and the slow `operations/slurm_node_fault_aborts_all_tasks.py`.
- **Cost:** One `srun` process for each node on the first. More than eight nodes were not tested.
