# Bug 1151: on a cluster, `max_seconds` ignores a repetition's layer count

- **Found by:** A model tester.
- **Symptom:** A listed circuit of 400 layers with `max_seconds` 2 was 13% done after 20 s.
- **Cause:** `summarize_job` clears the layers before `convert_time_limit` counts them and looks for noise.
- **Fix:** For a time limit, the coordinator parses the job once with its gates, under the limits of any parse, and takes
  the depth and the presence of noise from that. The depth of a flat list of gates or of OpenQASM, which counted as 5
  layers in `run` and `estimate` too, is its longest chain of non-Clifford gates.
- **Rejected:** Counting in the first parse, which streams OpenQASM without its gates.
- **Tests:** `AccuracyEditsTest`; `max_seconds_ignores_layers.py`, which is slow.
- **Cost:** A submission or refinement with `max_seconds` takes one more parse, in which OpenQASM must fit the
  coordinator's 2 GiB.
