# Bug 425: `..` after a symbolic link selected another file

- **Found by:** A model tester.
- **Symptom:** `paulimesh.run("link/../job.json")` ran another file than `open` reads.
- **Cause:** The path was normalized as text. `Cluster` and the base directory of a deployment file did the same.
- **Fix:** Python keeps `..`. A deployment uses the real directory where the two differ.
- **Tests:** `test_job_path_through_the_parent_of_a_symbolic_link` and
  `test_deployment_path_through_the_parent_of_a_symbolic_link`.
