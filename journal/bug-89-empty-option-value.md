# Bug 89: `--name=` consumed the next argument

- **Found by:** A model tester.
- **Symptom:** `Cluster(user="")` submitted as the user `--tag=night`.
- **Cause:** CLI11 treats `--name=` as `--name`.
- **Fix:** The command line splits it into the option and an empty value, except where it is itself a value or follows
  `--`.
- **Tests:** `tests/faults/clients/python_empty_option_consumes_next_argument.py`, `tests/local/test_command_line.py`.
