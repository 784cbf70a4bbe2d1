# Bugs 880-885: ordinary inputs were refused

A model tester found them by running public data and reports through 0.6.0. None gave a wrong value.

## 880: zero terms counted against the operator limits

- **Symptom:** An impurity model of 26 orbitals with one nonzero two-body integral exceeded the limit of Pauli factors.
- **Fix:** Python omits the zero terms of library operators, and the reader validates a zero fermionic term without
  expanding it. A zero term whose string is already present is not charged.
- **Wrong first attempt:** It dropped every zero term. That would have restored bug 232, since a model's zero bonds define
  its Neel state. A model therefore keeps zero terms on at most two sites, and all zero Pauli strings.
- **Cost:** A zero term on three or more sites, such as a correlated hop, no longer adds a bond to that graph.

## 881: rounding errors were refused as non-Hermitian

- **Symptom:** Integrals of H4 that are asymmetric by 2e-10 were refused.
- **Fix:** An imaginary part may be 1e-7 of the largest coefficient, or 1e-5 of its own real part. It was 1e-12 of either.
- **Rejected:** One tolerance of 1e-5 of the largest coefficient. A weak hop without its adjoint, beside a strong
  interaction, would be halved silently. That now happens only below about 1e-7.

## 882: noise instructions in Qiskit circuits were refused

- **Fix:** `qiskit_channels.py` factorizes the Pauli transfer matrix into a Pauli channel and amplitude damping on each
  qubit, in either order, and accepts the factors only if their product is the matrix within 1e-8. Damping towards 1 is
  conjugated with X. Aer's `PauliError` and `PauliLindbladError` are read term by term, so they can have any width.
- **Rejected:** Matching each kind of Aer's errors. Kraus operators are not unique, and device models compose errors.
- **Checked:** 16 errors of the real Aer agree with Qiskit's density matrix within 1.1e-14, among them thermal relaxation with
  T2 = 2 T1, reset errors, and two-qubit depolarizing composed with relaxation. A mixture of general unitaries is refused.
  Aer is not a test dependency, so the tests use Kraus instructions and objects with Aer's attributes.
- **Risk:** The error is read from the private attribute `_quantum_error`. Without it, the instruction's definition is used.

## 883: `depolarizing` stopped at 1

- **Fix:** The limit is 4^n / (4^n - 1), as in Aer's `standard_errors.py`.

## 884: Quantinuum's OpenQASM was refused

- **Fix:** `hqslib1.inc` and `hqslib1_dev.inc` can be included in OpenQASM 2. An `opaque` declaration with the name and the
  signature of a native gate is that gate, so a copied include file works too.
- **Checked:** An export of pytket with `U1q`, `ZZ`, `RZZ` and `Rxxyyzz` agrees with its state vector within 1e-14. Each
  definition in pytket's `hqslib1.inc` was compared with the predefined gate. `cu3` and `c3sqrtx` differ, so they are refused
  unless the program defines them. `c4x` looked different, and is equal.
- **Not done:** `Rxxyyzz_zphase`, for which I found no matrix.

## 885: `range` and Qiskit's parameters were "not a JSON value"

- **Fix:** The encoder converts both, and a term's factor may be a linear expression.

## Tests

`python/tests/test_noise_instructions.py`, `python/tests/test_computed_operators.py` and `tests/input/test_vendor_inputs.py`.
