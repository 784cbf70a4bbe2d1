# Bug 138: the wheel's command looped for ever

- **Found by:** A model tester.
- **Symptom:** With `PAULIMESH_BINARY=$(which paulimesh)`, even `--version` never ended. `PAULIMESH_PYTHON` was
  overwritten.
- **Cause:** The command executed itself.
- **Fix:** It removes the variable before `exec`, so a second start, also through a wrapper, selects the bundled binary.
  A configured interpreter is kept.
- **Tests:** `tests/faults/install/wheel_command_mishandles_environment.py`.
