# Bug 157: faults of the systemd unit and the Debian package

- **Found by:** A model tester.
- **Symptom:** Found by reading: no wait for mounts, a read-only relative `data_directory`, a low `TasksMax`, hosts as
  IP addresses, a service that a reinstallation left disabled, and missing changelog and link targets. NumPy 1.24.0
  fails in a plot.
- **Cause:** The files had not been read against the manual.
- **Fix:** The unit and the package are corrected, and NumPy must be 1.24.2. The manual has the line for a
  `data_directory` on its own mount, which a static unit cannot know. The version, 0.4.0, now differs from earlier
  builds (bug 159).
- **Tests:** None for the unit and `prerm`, which need a running systemd; `systemd-analyze verify` passes.
