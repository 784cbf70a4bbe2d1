# Bug 44: Later refused points lost their saved layers

**Symptom.** A model tester found it. `export --point 1` failed, and `resume` started that point at layer 0.

**Cause.** The leader deleted the manifests of all refused runs but the first, the only one that the job's error
identifies.

**Fix.** Each refused run's manifest stays, and names the revision of its refusal.

**Tests.** storage/later_refused_points_lose_saved_layers.

**Cost.** Disk for every refused operator of a sweep.
