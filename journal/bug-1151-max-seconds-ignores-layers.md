# Bug 1151: on a cluster, `max_seconds` ignores a repetition's layer count

**Open.** No fix has been tried.

- **Found by:** A model tester.
- **Symptom:** A listed circuit of 400 layers with `max_seconds` 2 was 13% done after 20 s.
- **Cause:** `summarize_job` clears the layers before `convert_time_limit` counts them and looks for noise.
- **Left to try:** Record the depth and the presence of noise at the parse, also for flat lists of gates and OpenQASM.
- **Test:** `max_seconds_ignores_layers.py`, a slow expected failure.
