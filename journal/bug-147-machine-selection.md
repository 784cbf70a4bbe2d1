# Bug 147: `machine start` and `stop` selected another machine's entry

- **Found by:** A model tester.
- **Symptom:** On `n01.rack2` they selected `n01.rack1`.
- **Cause:** The first entry with the same first label won.
- **Fix:** An exact name or host wins. Another qualified host must resolve to an address of this machine, and so may a
  host that is an IP address. Two matches are refused.
- **Tests:** `tests/faults/install/host_name_selects_other_machine.py`, `tests/local/test_deployment_file.py`.
