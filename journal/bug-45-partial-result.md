# Bug 45: A new leader had no partial result

**Symptom.** A model tester found it. `result --partial` of a paused job showed 9 repetitions, and 0 after a change of
leader.

**Cause.** An unfinished run's repetitions were only in the leader's memory.

**Fix.** They are stored in each manifest, and again when the run loses its attempt. Results beyond 32 KiB are files on
the workers; the manifest has the first repetitions and names the present file, so
that a new leader keeps it.

**Tests.** recovery/partial_result_lost_after_leader_change;
`test_long_partial_result_of_a_paused_job_survives_a_restart_of_the_cluster`.

**Cost.** Up to about 45 KiB more in each manifest of an unfinished or refused run.
