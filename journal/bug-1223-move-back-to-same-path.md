# Bug 1223: a move of a running local cluster that ends at the same path loses writes (open)

- **Found by:** A model, as the cost of bug 1220's fix.
- **Symptom:** The directory is copied, a job ends, the directory is deleted, and the copy is renamed or mounted to its path.
  After `cluster up` the job is missing. A new path, or a symbolic link to it, keeps the job.
- **Why it is open:** The restore of a snapshot takes the same steps, and an import of the later writes would undo it.
- **Remedy:** Run `cluster down` before the copy.
- **Test:** The slow `operations/move_back_to_same_path_loses_job.py`.
