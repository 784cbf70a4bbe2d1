# Bug 340: `machine start --background` ignored a changed deployment file

- **Found by:** A model tester, as a lead.
- **Symptom:** With other roles, threads or etcd machines in the file, the command exited with 0, and nothing changed.
- **Cause:** Any running supervisor counted as a success.
- **Fix:** The supervisor records the settings of its daemons in `processes.json`, and the command fails if they differ.
  With the same settings it still succeeds, also after other workers were added, so that scripts can repeat it.
- **Tests:** `test_start_beside_a_supervisor_succeeds_only_with_its_configuration`.
- **Cost:** The command also fails beside a supervisor before 0.5.0, which has no such record.
