# Bug 154: four small faults of the connectors

Found by a model tester. All are fixed.

| Symptom | Fix | Test |
|---|---|---|
| A pandas object as `parameters` was read by position | It is read by label; also [bug 179](bug-179-pandas-rows.md) | `test_pandas_parameters_are_read_by_label` |
| OpenQASM 2 took an undeclared `tau` as 2 pi | Version 2 has only the constant `pi` | `tests/input/test_edge_cases.py` |
| A seeded `QDrift` was sampled anew | The gate's own definition is used | `test_qdrift_is_the_sample_of_its_definition` |
| `check-qasm` had no memory limit | It takes `--memory` | see [bug 155](bug-155-small-command-faults.md) |

**Cost.** A version 2 program that uses `tau` is refused.
