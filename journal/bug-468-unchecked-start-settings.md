# Bug 468: settings that no daemon can start with were accepted

- **Found by:** A model tester, as a remainder of bug 148.
- **Symptom:** `cluster up` on a running cluster stored an unusable `--memory`, `--worker-option` or `--etcd-program`.
  `machine start --background` exited with 0 for a NUMA node or a `listen` address that the host lacks. With
  `--force-new-cluster` and an unusable `etcd_program`, it stopped the machine and then failed.
- **Cause:** These were first used by a daemon, or checked after the stop.
- **Fix:** Each is checked before anything is stored or stopped. A foreground start accepts any `listen`, since a
  service may start before its address is configured.
- **Limit:** `cluster up` checks a given `--memory` against the given `--threads`, or one thread.
- **Tests:** `test_running_cluster_stores_no_unusable_settings`, `test_start_refuses_what_this_host_lacks` and
  `test_forced_start_with_an_unusable_etcd_program_stops_nothing`, which failed without the fix.
