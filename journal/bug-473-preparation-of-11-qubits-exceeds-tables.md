# Bug 473: a `prepare` of 11 qubits was exact only for one state and 460 rotations

- **Found by:** A model tester, as part of bug 428.
- **Symptom:** The manual promises an exact preparation on any 11 qubits. With a second state or more rotations it became
  part of the circuit: it was truncated and exported, and several repetitions were refused.
- **Cause:** Each state was a table of 4^11 expectation values, with 32 MiB and 4e6 operations for a rotation.
- **Fix:** If the tables exceed a limit, the states are prepared again: as Gaussian states if possible, and otherwise with a
  state vector for each pure cluster of 8 to 11 qubits. Its parities come from a temporary table, which 2^k Walsh-Hadamard
  transforms fill. Jobs whose tables fit keep their bits, and stored jobs before arithmetic 7 their circuits.
- **Limit:** The documented 2e9 operations allow about 58 pure states of 11 qubits, or one with 3.8e5 rotations. A mixed
  state still needs its table.
- **Tests:** `test_preparation_beyond_the_limits_of_tables`, `PreparedStateTest.AStateVectorHasTheValuesAndParitiesOfTheTable`.
- **Cost:** A term's value is a sum over the amplitudes. In one run each on a loaded machine, two states and 1.6e6 terms on
  24 qubits took 6.5 processor seconds instead of 1.6, and two jobs with a tolerance 2.7 instead of 1.3 and 1.5 instead
  of 2.4. Reading a job with 58 or more states of 11 qubits takes 5 s.
