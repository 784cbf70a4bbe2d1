# Bug 163: CI lacked partitions, power loss, a rolling upgrade and fixtures of arithmetic 3

Found by a model, by reading. It is partly fixed.

| Gap | State |
|---|---|
| Partitions | `tests/faults`, which `make test` runs as root (e9552b9), has directed ones. The seeded fault test has none |
| Rolling upgrade | `tests/faults/operations` upgrades from earlier builds. `tests/cluster/rolling_upgrade.py`, under load, still runs only by hand |
| Fixtures | `tests/cluster/fixtures` has `34befef` (arithmetic 3) and `0.3.0` since e17e51b |
| Power loss | `tests/faults/recovery/power_loss_of_all_machines.py` shuts down each machine's ext4 file system without a flush. It fails without the workers' `fdatasync`. No test cuts the power of a real machine |

Without root the scripts are skipped, and those marked `slow` run only on request.
