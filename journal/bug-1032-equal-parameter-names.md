# Bug 1032: distinct Qiskit parameters of one name were merged

- **Found by:** A model tester.
- **Symptom:** With library circuits as `prepare` and `circuit`, 4 of 8 values were dropped: -0.542 for 0.864.
- **Cause:** The job format identifies parameters by name, and nothing compared the objects.
- **Fix:** One registry for each job sees the parameters of all circuits, gate entries, factors and model fields, and
  refuses a conflict, as `QuantumCircuit.compose` does. So is a point with two keys of one name.
- **Rejected:** Renaming. A vector's order and a point by names would be ambiguous.
- **Tests:** `test_distinct_parameters_with_one_name_are_refused`.
- **Cost:** A program that creates `Parameter("a")` twice for one value must share the object.
