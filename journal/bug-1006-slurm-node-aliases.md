# Bug 1006: a Slurm batch failed if node names were aliases

- **Found by:** A model's review, under real Slurm.
- **Cause:** `scontrol show hostnames` gives each `NodeName`, which need not resolve.
- **Fix:** A name that does not resolve is replaced by its `NodeAddr`. Other sites keep their present network.
- **Tests:** `test_slurm_node_faults.py`, and the slow `operations/slurm_batch_fails_with_node_aliases.py`.
