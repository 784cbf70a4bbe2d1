# Bug 99: a valid `hamiltonian` job aborted coordinators and workers

- **Found by:** A model tester.
- **Symptom:** `std::bad_alloc` in a destructor, at sizes near a memory limit.
- **Cause:** The reader built a JSON tree of the model under the heap meter, and that tree's destructor allocates.
- **Fix:** The model's text comes from the parsed document. No other tree is built in the reader, the compiler or the
  engine's constructor.
- **Tests:** `tests/faults/clients/valid_hamiltonian_job_crashes_all_coordinators.py`,
  `tests/faults/clients/valid_hamiltonian_job_crashes_all_workers.py`, `tests/local/test_memory_sweep.py`.
