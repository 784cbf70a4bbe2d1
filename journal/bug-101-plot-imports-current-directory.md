# Bug 101: `plot` executed Python files of the current directory

- **Found by:** A model tester.
- **Symptom:** A `random.py` beside the result ran with the caller's rights.
- **Cause:** `python3 -c` puts that directory first in `sys.path`.
- **Fix:** The entry is removed before any import. Matplotlib is imported from `/`, since it evaluates expressions in
  the current directory's `matplotlibrc`.
- **Tests:** `tests/faults/clients/plot_runs_python_files_of_current_directory.py`, `tests/local/test_command_line.py`.
