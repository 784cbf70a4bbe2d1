# Bug 1035: a controlled gate had the phase of its definition instead of its matrix

- **Found by:** A model tester.
- **Symptom:** A Hadamard test of a step with an identity `PauliProductRotationGate` gave 0.98 and 0 for 0.75 and -0.63.
- **Cause:** Qiskit's definition of that gate has another global phase than its matrix, as a user's gate may have.
- **Fix:** Under a modifier, that rotation is a global phase at any width. Any other gate of up to 10 qubits that has
  both gets its matrix's phase. With unbound parameters a difference makes it nonlinear, so the Estimator binds it.
- **Tests:** `test_controlled_gate_has_the_phase_of_its_matrix`. Once, 540 controlled library gates equalled `Statevector`.
- **Cost:** One matrix for each such gate. A user's gate of over 10 qubits keeps its definition's phase.
