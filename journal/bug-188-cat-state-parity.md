# Bug 188: a parity oscillation meets the tolerance 0.003 with -0.0619 ± 0.0006 for +0.0399

**Found by.** A model tester, in the fix of bug 66.

**How it showed.** X...X on 80 qubits after ry, a CNOT ladder and small phases was 177 bars off. With 18 qubits it was 9, and a
central spin with couplings on 4 qubits was 8.

**Cause.** A rotation creates the order, so the truncated branches have the value 0 in the initial state. No qubit had bonds,
so none was a hub.

**Fix.** A term of the observable that anticommutes with far more gates than those gates do makes its qubits hubs. The
thresholds are those of a qubit. Its branches count in full, unless it has at most 18 qubits and all gates are local.

**Test.** `cat_state_parity_exceeds_met_tolerance.py`, `test_parity_of_a_small_cat_state` and `test_bonds_on_four_qubits`.

**Cost.** Such observables have bars near `truncated_l1`, so their tolerances need more terms.

**Limit.** Order that rotations create stays outside U if neither a qubit nor a term of the observable is a hub.
